-- What clients of PostgreSQL expect to find. Each statement runs only for a question that names its object.
-- braid_columns has a row for each column of each relation, and braid_types one for each type.
-- A table's key has an index and a constraint, whose oid is the table's, negated.

CREATE TEMP VIEW pg_namespace AS
FROM (VALUES (2200::BIGINT, 'public', 10::BIGINT), (11, 'pg_catalog', 10)) t(oid, nspname, nspowner);

CREATE TEMP VIEW pg_class AS
SELECT DISTINCT oid, relname, 2200::BIGINT AS relnamespace, relkind, 10::BIGINT AS relowner,
    0 AS relam, 0 AS relchecks, 0 AS reltablespace, 0 AS reloftype, 0 AS reltoastrelid, -1 AS reltuples,
    false AS relhasindex, false AS relhassubclass, false AS relhasrules, false AS relhastriggers, false AS relrowsecurity,
    false AS relforcerowsecurity, false AS relispartition, 'p' AS relpersistence, 'd' AS relreplident,
    NULL::TEXT[] AS reloptions, NULL::TEXT[] AS relacl, NULL::TEXT AS relpartbound
FROM (SELECT table_oid AS oid, table_name AS relname, 'r' AS relkind FROM braid_columns
    UNION SELECT -table_oid, table_name || '_pkey', 'i' FROM braid_columns WHERE key_place > 0);

CREATE TEMP VIEW pg_attribute AS
SELECT table_oid AS attrelid, column_name AS attname, place AS attnum, type_oid AS atttypid, -1 AS atttypmod,
    (-1)::SMALLINT AS attlen, not_null AS attnotnull, false AS atthasdef, false AS attisdropped, 0 AS attcollation,
    '' AS attidentity, '' AS attgenerated, 'p' AS attstorage, '' AS attcompression, -1 AS attstattarget
FROM (FROM braid_columns UNION SELECT * REPLACE (-table_oid AS table_oid, key_place AS place) FROM braid_columns WHERE key_place > 0);

CREATE TEMP VIEW pg_index AS
SELECT -table_oid AS indexrelid, table_oid AS indrelid, list(place ORDER BY key_place) AS indkey, count(*)::SMALLINT AS indnatts,
    indnatts AS indnkeyatts, list(0::SMALLINT) AS indoption, list(0::BIGINT) AS indclass, true AS indisprimary, true AS indisunique, true AS indisvalid,
    false AS indisclustered, NULL::TEXT AS indexprs, NULL::TEXT AS indpred
FROM braid_columns WHERE key_place > 0 GROUP BY table_oid;

CREATE TEMP VIEW pg_constraint AS
SELECT -table_oid AS oid, table_name || '_pkey' AS conname, 2200::BIGINT AS connamespace, 'p' AS contype, table_oid AS conrelid,
    -table_oid AS conindid, list(place ORDER BY key_place) AS conkey, 0::BIGINT AS confrelid, NULL::SMALLINT[] AS confkey,
    ' ' AS confupdtype, ' ' AS confdeltype, false AS condeferrable, false AS condeferred
FROM braid_columns WHERE key_place > 0 GROUP BY table_oid, table_name;

CREATE TEMP VIEW pg_type AS
SELECT oid, typname, 11::BIGINT AS typnamespace, 'b' AS typtype, 0 AS typcollation, 0 AS typbasetype, -1 AS typtypmod,
    false AS typnotnull, NULL::TEXT AS typdefault, 0 AS typelem, 0 AS typarray, 0 AS typrelid, ',' AS typdelim, typname || 'in' AS typinput
FROM braid_types;

CREATE TEMP VIEW pg_database AS
SELECT 1::BIGINT AS oid, 'braid' AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate, 'C' AS datctype,
    NULL::TEXT[] AS datacl, true AS datallowconn, false AS datistemplate;

CREATE TEMP TABLE pg_am (oid BIGINT, amname TEXT);
CREATE TEMP TABLE pg_attrdef (adrelid BIGINT, adnum SMALLINT, adbin TEXT);
CREATE TEMP TABLE pg_collation (oid BIGINT, collname TEXT, collnamespace BIGINT);
CREATE TEMP TABLE pg_description (objoid BIGINT, classoid TEXT, objsubid INTEGER, description TEXT);
CREATE TEMP TABLE pg_enum (oid BIGINT, enumtypid BIGINT, enumsortorder FLOAT, enumlabel TEXT);
CREATE TEMP TABLE pg_extension (oid BIGINT, extname TEXT, extversion TEXT);
CREATE TEMP TABLE pg_inherits (inhrelid BIGINT, inhparent BIGINT, inhseqno INTEGER, inhdetachpending BOOLEAN);
CREATE TEMP TABLE pg_opclass (oid BIGINT, opcname TEXT, opcdefault BOOLEAN);
CREATE TEMP TABLE pg_policy (polname TEXT, polrelid BIGINT, polcmd TEXT, polpermissive BOOLEAN, polroles BIGINT[], polqual TEXT, polwithcheck TEXT);
CREATE TEMP TABLE pg_publication (oid BIGINT, pubname TEXT, puballtables BOOLEAN);
CREATE TEMP TABLE pg_publication_rel (prpubid BIGINT, prrelid BIGINT);
CREATE TEMP TABLE pg_roles (oid BIGINT, rolname TEXT);
CREATE TEMP TABLE pg_sequence (seqrelid BIGINT, seqstart BIGINT, seqincrement BIGINT, seqmin BIGINT, seqmax BIGINT, seqcache BIGINT, seqcycle BOOLEAN);
CREATE TEMP TABLE pg_statistic_ext (oid BIGINT, stxrelid BIGINT, stxnamespace BIGINT, stxname TEXT, stxkind TEXT[], stxstattarget INTEGER);
CREATE TEMP TABLE pg_tablespace (oid BIGINT, spcname TEXT);

CREATE TEMP MACRO to_regtype(wanted) AS (SELECT oid FROM braid_types WHERE wanted IN (typname, sql_name));
CREATE TEMP MACRO pg_encoding_to_char(encoding) AS 'UTF8';
CREATE TEMP MACRO pg_get_statisticsobjdef_columns(oid) AS NULL::TEXT;
CREATE TEMP MACRO pg_relation_is_publishable(oid) AS false;
CREATE TEMP MACRO pg_table_size(oid) AS NULL::BIGINT;
CREATE TEMP MACRO format_type(wanted, modifier) AS (SELECT sql_name FROM braid_types WHERE oid = wanted);
CREATE TEMP MACRO pg_table_is_visible(oid) AS true;
CREATE TEMP MACRO pg_type_is_visible(oid) AS true;
CREATE TEMP MACRO pg_collation_is_visible(oid) AS true;
CREATE TEMP MACRO pg_get_indexdef(oid, place, pretty) AS NULL::TEXT;
CREATE TEMP MACRO pg_is_other_temp_schema(oid) AS false;
CREATE TEMP MACRO pg_advisory_unlock_all() AS NULL::TEXT;
CREATE TEMP MACRO pg_get_userbyid(oid) AS 'braid';
CREATE TEMP MACRO pg_get_expr(tree, relation) AS tree, (tree, relation, pretty) AS tree;
CREATE TEMP MACRO pg_get_serial_sequence(relation, attribute) AS NULL::TEXT;
CREATE TEMP MACRO pg_get_constraintdef(wanted, pretty := false) AS
    (SELECT 'PRIMARY KEY (' || string_agg(column_name, ', ' ORDER BY key_place) || ')' FROM braid_columns WHERE -table_oid = wanted AND key_place > 0);
CREATE TEMP MACRO _pg_expandarray(items) AS unnest([{'x': item, 'n': n} FOR item, n IN items]);
CREATE TEMP MACRO set_config(setting, new_value, is_local) AS
    if(setting = 'jit' AND new_value = 'off', 'off', error('write SET in place of set_config'));
CREATE TEMP MACRO pg_access_method_setting(setting) AS
    if(setting = 'default_table_access_method', 'heap', error('give current_setting a constant'));
CREATE TEMP MACRO version() AS 'PostgreSQL 14.0 (Braid)';
CREATE TEMP MACRO quote_ident(word) AS if(regexp_full_match(word, '[a-z_][a-z0-9_]*'), word, '"' || replace(word, '"', '""') || '"');
CREATE TEMP MACRO parse_ident(words) AS
    [if(word[1] = '"', replace(word[2:-2], '""', '"'), lower(word)) FOR word IN regexp_extract_all(words, '"(?:[^"]|"")*"|[^." ]+')];
CREATE TEMP MACRO array_lower(items, dimension) AS if(len(items) > 0, 1, NULL);
CREATE TEMP MACRO array_upper(items, dimension) AS nullif(len(items), 0);
