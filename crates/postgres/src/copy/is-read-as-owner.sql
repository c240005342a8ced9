-- Whether the table in a row of pg_class can be read as its owner, who lacks our user's rights. A standby can make no
-- procedure, and forced row security would hide rows.
(
    NOT pg_has_role(relowner, current_user, 'MEMBER') AND pg_has_role(relowner, 'USAGE')
    AND NOT pg_is_in_recovery() AND NOT (relrowsecurity AND relforcerowsecurity)
    AND EXISTS (SELECT FROM pg_language WHERE lanname = 'plpgsql')
)
