-- If our user can act as a superuser: each table whose owner cannot, with the reason and the remedy for the case that
-- it is not read as that owner.
WITH almighty AS MATERIALIZED (
    SELECT DISTINCT member.oid FROM pg_roles AS member, pg_roles AS super
    WHERE super.rolsuper AND pg_has_role(member.oid, super.oid, 'MEMBER')
)
SELECT json_build_array(
    oid::int8,
    format(
        'it cannot be read with the rights of its owner %s, since %s, and a copy would let that role run code as a superuser',
        relowner::regrole,
        CASE WHEN pg_is_in_recovery() THEN 'the source is a standby'
             WHEN relrowsecurity AND relforcerowsecurity THEN 'its row security is forced'
             WHEN NOT EXISTS (SELECT FROM pg_language WHERE lanname = 'plpgsql') THEN 'the database lacks PL/pgSQL'
             WHEN NOT pg_has_role(relowner, 'USAGE') THEN 'the user lacks those'
             ELSE 'an event trigger or a privilege refuses a temporary procedure' END
    ),
    'restart the decoder with a user that is no superuser, for which freshet source check says what to grant'
)
FROM pg_class
WHERE quote_ident(session_user)::regrole IN (TABLE almighty) AND relkind IN ('r', 'm') AND relowner NOT IN (TABLE almighty)
    AND $MAY_BRING_CODE
