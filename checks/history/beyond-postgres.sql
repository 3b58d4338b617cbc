-- What Braid's own functions mean, in PostgreSQL's terms.
CREATE FUNCTION prefix(inet, int, int) RETURNS cidr STRICT RETURN network(set_masklen($1, least(masklen($1), CASE family($1) WHEN 4 THEN $2 ELSE $3 END)));
CREATE FUNCTION prefix_length(inet) RETURNS int RETURN masklen($1);
CREATE FUNCTION prefix_contains(inet, inet) RETURNS bool RETURN $1 >>= $2;
CREATE FUNCTION left_out(text, text, timestamptz) RETURNS bool RETURN false;
CREATE FUNCTION epoch(timestamptz) RETURNS float8 RETURN date_part('epoch', $1);
CREATE FUNCTION epoch(interval) RETURNS float8 RETURN date_part('epoch', $1);
CREATE FUNCTION epoch_ms(timestamptz) RETURNS int8 RETURN floor(extract(epoch FROM $1) * 1000);
CREATE FUNCTION epoch_us(timestamptz) RETURNS int8 RETURN extract(epoch FROM $1) * 1000000;
CREATE FUNCTION strftime(timestamptz, text) RETURNS text RETURN to_char($1, replace(replace(replace(replace(replace(replace(replace(replace(
    $2, '%Y', 'YYYY'), '%m', 'MM'), '%d', 'DD'), '%H', 'HH24'), '%M', 'MI'), '%S', 'SS'), '%b', 'Mon'), '%a', 'Dy'));
CREATE FUNCTION time_bucket(interval, timestamptz) RETURNS timestamptz RETURN date_bin($1, $2, '2000-01-03');
CREATE FUNCTION round_float(float8, int) RETURNS float8 RETURN round($1::numeric, $2);
CREATE FUNCTION contains(text, text) RETURNS bool RETURN strpos($1, $2) > 0;

CREATE FUNCTION folded(v numeric) RETURNS numeric RETURN div(v, 4294967296) * 4294967296 + (div(v, 4294967296)::int8 # (v % 4294967296)::int8);
CREATE FUNCTION mixed(v numeric) RETURNS numeric RETURN folded(v) * 15485907386658061715 % 18446744073709551616;
CREATE FUNCTION hash(int8) RETURNS numeric RETURN folded(mixed(mixed(($1 + 18446744073709551616) % 18446744073709551616)));

CREATE FUNCTION counted(int8, bool) RETURNS int8 RETURN $1 + ($2 IS TRUE)::int;
CREATE AGGREGATE count_if(bool) (sfunc = counted, stype = int8, initcond = 0);
CREATE FUNCTION earlier(anyelement, anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT coalesce($1, $2)';
CREATE AGGREGATE any_value(anyelement) (sfunc = earlier, stype = anyelement);
CREATE FUNCTION one_if_any(int8, anyelement) RETURNS int8 LANGUAGE sql AS 'SELECT greatest($1, ($2 IS NOT NULL)::int)';
CREATE AGGREGATE approx_count_distinct(anyelement) (sfunc = one_if_any, stype = int8, initcond = 0);

-- The questions give these the id to go by, and PostgreSQL the rows in its order.
CREATE FUNCTION first_of(anyelement, anyelement, int8) RETURNS anyelement LANGUAGE sql AS 'SELECT coalesce($1, $2)';
CREATE FUNCTION last_of(anyelement, anyelement, int8) RETURNS anyelement LANGUAGE sql AS 'SELECT coalesce($2, $1)';
CREATE AGGREGATE arg_min(anyelement, int8) (sfunc = first_of, stype = anyelement);
CREATE AGGREGATE min_by(anyelement, int8) (sfunc = first_of, stype = anyelement);
CREATE AGGREGATE arg_max(anyelement, int8) (sfunc = last_of, stype = anyelement);
CREATE AGGREGATE max_by(anyelement, int8) (sfunc = last_of, stype = anyelement);
