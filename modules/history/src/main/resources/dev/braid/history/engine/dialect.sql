-- The macros that functions.txt uses. Each stands after those that it uses, and has no aggregate, which Divider must see.

CREATE TEMP MACRO words(v) AS CAST(v AS VARCHAR);
-- The engine's own error() is volatile, so it can't stand in a window's keys or where a constant must.
CREATE TEMP MACRO unless(is_bad, reason, v) AS CASE WHEN (CASE WHEN is_bad THEN java_fail(reason) END) IS NULL THEN v END;
CREATE TEMP MACRO finite(v) AS unless(isinf(v), 'a double precision is infinite, or has overflowed', v);
CREATE TEMP MACRO ordinary(v) AS unless(NOT isfinite(v), 'this aggregate takes only finite numbers', v);
CREATE TEMP MACRO positive(v) AS unless(v <= 0, 'a place must be greater than zero', v);
CREATE TEMP MACRO fraction(v) AS unless(v NOT BETWEEN 0 AND 1, 'a percentile must be between 0 and 1', v);
CREATE TEMP MACRO greatest_of(v, low) AS CASE WHEN v < low THEN low ELSE v END;
CREATE TEMP MACRO place_at(share, total) AS greatest_of(CAST(ceil(fraction(share) * total) AS BIGINT), 1);
CREATE TEMP MACRO floored(v, step) AS v // step - CAST(v % step < 0 AS INTEGER);
CREATE TEMP MACRO to_even(v) AS CASE WHEN abs(v - trunc(v)) = 0.5 THEN 2 * round(v / 2) ELSE round(v) END;
CREATE TEMP MACRO real_power(base, exponent) AS
    unless(base < 0 AND exponent <> floor(exponent), 'a negative number has no such power', finite(pow(base, exponent)));

-- The engine's own cast can miss the nearest double.
CREATE TEMP MACRO float_of(v) AS CAST(words(v) AS DOUBLE);
CREATE TEMP MACRO millionths(v) AS CAST(v AS DECIMAL(38, 0)) * 0.000001;
CREATE TEMP MACRO squared(v) AS CAST(v AS HUGEINT) * v;
CREATE TEMP MACRO spread(total, spent, summed, squares) AS
    java_variance(words(total), words(CASE WHEN total > spent THEN total - spent END), words(summed), words(squares));

-- A numeric that is held as text is summed as its whole part and two runs of 27 places.
CREATE TEMP MACRO whole_of(v) AS CAST(split_part(v, '.', 1) AS HUGEINT);
CREATE TEMP MACRO places_of(v) AS
    unless(strlen(split_part(v, '.', 2)) > 54, 'a sum takes 54 places at most, so round its argument', strlen(split_part(v, '.', 2)));
CREATE TEMP MACRO limb_of(v, place) AS
    CAST(CASE WHEN starts_with(v, '-') THEN '-' ELSE '' END || rpad(substr(split_part(v, '.', 2), place, 27), 27, '0') AS HUGEINT);

CREATE TEMP MACRO is_ascii(v) AS strlen(v) = length(v);
CREATE TEMP MACRO folded(v) AS CASE WHEN is_ascii(v) THEN lower(v) ELSE java_lower(v) END;
CREATE TEMP MACRO text_between(v, place, size) AS unless(size < 0 AND v IS NOT NULL AND place IS NOT NULL, 'a length is negative',
    substr(v, greatest_of(place, 1), greatest_of(CAST(place AS BIGINT) + size - greatest_of(place, 1), 0)));
CREATE TEMP MACRO field_of(v, mark, place) AS CASE WHEN v IS NOT NULL AND mark IS NOT NULL AND place IS NOT NULL THEN
    unless(place = 0, 'fields count from 1', CASE WHEN mark <> '' THEN split_part(v, mark, place) WHEN place IN (1, -1) THEN v ELSE '' END) END;

-- Both kinds of timestamp are held as zoned ones, in UTC. The engine's calendar for those is seven times as slow.
CREATE TEMP MACRO moment(micros) AS make_timestamptz(CAST(micros AS BIGINT));
CREATE TEMP MACRO utc(v) AS make_timestamp(epoch_us(v));
CREATE TEMP MACRO zoned(v) AS make_timestamptz(epoch_us(v));
CREATE TEMP MACRO start_of(unit, v) AS zoned(date_trunc(unit, utc(v)));
CREATE TEMP MACRO year_of(v) AS year(v) - CAST(year(v) <= 0 AS INTEGER);
CREATE TEMP MACRO months_of(v) AS 12 * date_part('year', v) + date_part('month', v);
CREATE TEMP MACRO micros_of(v) AS (60 * date_part('hour', v) + date_part('minute', v)) * 60000000 + date_part('microsecond', v);
CREATE TEMP MACRO interval_of(months, days, micros) AS
    to_months(CAST(months AS INTEGER)) + to_days(CAST(days AS INTEGER)) + to_microseconds(CAST(micros AS BIGINT));
-- Intervals compare with months of 30 days, but a year's epoch has 365.25.
CREATE TEMP MACRO interval_key(v) AS CAST(30 * months_of(v) + date_part('day', v) AS HUGEINT) * 86400000000 + micros_of(v);
CREATE TEMP MACRO duration_of(v) AS interval_key(v) + date_part('year', v) * 453600000000;
CREATE TEMP MACRO seconds_of(v) AS
    micros_of(v) / CAST(1000000 AS DOUBLE) + 31557600 * date_part('year', v) + 2592000 * date_part('month', v) + 86400 * date_part('day', v);
CREATE TEMP MACRO stride_of(v) AS
    unless(months_of(v) <> 0 OR interval_key(v) <= 0, 'a stride must be positive and have no months, which date_trunc takes', CAST(interval_key(v) AS BIGINT));
CREATE TEMP MACRO binned(stride, v, origin) AS moment(origin + floored(epoch_us(v) - origin, stride_of(stride)) * stride_of(stride));

CREATE TEMP MACRO width_of(v) AS 32 + 96 * CAST(contains(v, ':') AS INTEGER);
CREATE TEMP MACRO length_of(v) AS CASE WHEN contains(v, '/') THEN CAST(split_part(v, '/', 2) AS INTEGER) ELSE width_of(v) END;
CREATE TEMP MACRO host_of(v) AS CASE WHEN starts_with(v, '::') THEN java_write('INET', split_part(v, '/', 1)) ELSE split_part(v, '/', 1) END;
CREATE TEMP MACRO holds(wide, narrow) AS CAST(java_contains(wide, narrow) AS BOOLEAN);
CREATE TEMP MACRO prefix_of(v, ipv4_bits, ipv6_bits) AS CASE
    WHEN ipv4_bits IS NULL OR ipv6_bits IS NULL THEN NULL
    WHEN ipv4_bits = 24 AND NOT contains(v, ':') AND NOT contains(v, '/') THEN rtrim(v, '0123456789') || '0/24'
    ELSE java_network(v, words(least(CASE WHEN contains(v, ':') THEN ipv6_bits ELSE ipv4_bits END, length_of(v)))) END;
