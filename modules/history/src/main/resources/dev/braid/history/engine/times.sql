-- DuckDB truncates a zoned time through ICU's calendar, which takes seven times as long, and here the zone is always UTC.
-- A macro for each type would refuse an aggregate as its argument.
CREATE TEMP MACRO date_trunc(part, moment) AS coalesce(
    cast_to_type(
        if(typeof(moment) = 'TIMESTAMP WITH TIME ZONE', make_timestamptz(epoch_us(datetrunc(part, make_timestamp(epoch_us(moment))))), NULL),
        datetrunc(part, moment)),
    datetrunc(part, moment));

-- It takes a zoned time's epoch through that calendar too.
CREATE TEMP MACRO epoch(moment) AS if(typeof(moment) = 'TIMESTAMP WITH TIME ZONE', epoch_us(moment) / 1e6, date_part('epoch', moment));
