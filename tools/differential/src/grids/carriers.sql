-- The table of one type, and what can carry its values. `{t}` is the table, `{declared}` the column's type with its
-- collation, and `{type}` the same without.
CREATE TABLE {t} (id int PRIMARY KEY, v {declared}, raw text);
CREATE VIEW {t}_view AS SELECT id, v FROM {t};
CREATE FUNCTION {t}_inlined(v {type}) RETURNS {type} LANGUAGE sql IMMUTABLE RETURN v;
CREATE FUNCTION {t}_passed(v {type}) RETURNS {type} LANGUAGE plpgsql AS 'BEGIN RETURN v; END';
CREATE FUNCTION {t}_out(key int, OUT found {type}) LANGUAGE sql AS 'SELECT v FROM {t} WHERE id = key';
CREATE FUNCTION {t}_declared(raw text) RETURNS {type} LANGUAGE plpgsql AS $$DECLARE v {declared} := raw; BEGIN RETURN v; END$$;
CREATE FUNCTION {t}_like_column(raw text) RETURNS {type} LANGUAGE plpgsql AS 'DECLARE v {t}.v%TYPE := raw; BEGIN RETURN v; END';
CREATE FUNCTION {t}_field(raw text) RETURNS {type} LANGUAGE plpgsql AS 'DECLARE r {t}%ROWTYPE; BEGIN r.v := raw; RETURN r.v; END';
CREATE FUNCTION {t}_rows() RETURNS SETOF {t} LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT * FROM {t}; END';
CREATE FUNCTION {t}_looped() RETURNS TABLE (id int, v {type}) LANGUAGE plpgsql AS '
    DECLARE r record; BEGIN FOR r IN SELECT * FROM {t} LOOP id := r.id; v := r.v; RETURN NEXT; END LOOP; END';
CREATE FUNCTION {t}_variables_ascend(low int, high int) RETURNS bool LANGUAGE plpgsql AS '
    DECLARE a {t}.v%TYPE; b {t}.v%TYPE;
    BEGIN SELECT v INTO a FROM {t} WHERE id = low; SELECT v INTO b FROM {t} WHERE id = high; RETURN a < b; END';
CREATE FUNCTION {t}_fields_ascend(low int, high int) RETURNS bool LANGUAGE plpgsql AS '
    DECLARE a record; b {t}%ROWTYPE;
    BEGIN SELECT * INTO a FROM {t} WHERE id = low; SELECT * INTO b FROM {t} WHERE id = high; RETURN a.v < b.v; END';
