-- An IPv4 address is its 32 bits. An IPv6 address is its top 64, which here are never under 2^61.
-- A site that some window leaves out is a cohort of its own. All the others are cohort 0, which keeps history small.
CREATE TABLE sources (source INTEGER, site VARCHAR, region VARCHAR, cohort INTEGER);
CREATE TABLE left_out (cohort INTEGER);
CREATE TABLE measurements (source INTEGER, address BIGINT, rtt_us BIGINT);
CREATE TABLE route_changes (w BIGINT, cohort INTEGER, address BIGINT, length INTEGER);
CREATE TABLE history (w BIGINT, cohort INTEGER, region VARCHAR, net BIGINT, sent INTEGER, answered INTEGER, rtt_sum BIGINT);
CREATE TABLE past_anomalies (w BIGINT, region VARCHAR, net BIGINT, score BIGINT);

CREATE MACRO is_v4(address) AS address < 4294967296;

-- The number of an address's /24 or /48. These sort as prefixes must: IPv4 first, then by address.
CREATE MACRO net_of(address) AS CASE WHEN is_v4(address) THEN address >> 8 ELSE address >> 16 END;

CREATE MACRO prefix_text(net) AS CASE
    WHEN is_v4(net) THEN printf('%d.%d.%d.0/24', net >> 16, (net >> 8) & 255, net & 255)
    WHEN net & 4294967295 = 0 THEN printf('%x::/48', net >> 32)
    WHEN net & 65535 = 0 THEN printf('%x:%x::/48', net >> 32, (net >> 16) & 65535)
    ELSE printf('%x:%x:%x::/48', net >> 32, (net >> 16) & 65535, net & 65535) END;

-- The table of measurements holds one window at a time.
CREATE VIEW plausible AS
SELECT source, cohort, site, region, net_of(address) AS net, rtt_us
FROM measurements JOIN sources USING (source)
WHERE rtt_us IS NULL OR rtt_us BETWEEN 1 AND 10000000;

CREATE VIEW kept AS FROM plausible ANTI JOIN left_out USING (cohort);
CREATE VIEW kept_history AS FROM history ANTI JOIN left_out USING (cohort);
CREATE VIEW kept_changes AS FROM route_changes ANTI JOIN left_out USING (cohort);
