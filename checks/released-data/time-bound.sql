-- 0.2 accepted this, and counted one second. Later releases refuse it.
CREATE QUERY recent AS
SELECT COUNT(*) AS n FROM measurements WHERE ts > THIS_SECOND() - INTERVAL '5' MINUTE;
