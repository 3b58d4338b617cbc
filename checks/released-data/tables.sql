CREATE TABLE customers (asn BIGINT, customer VARCHAR) AS VALUES (0, 'Aurora'), (1, 'Borealis'), (2, 'Cirrus'), (3, 'Delta'), (4, 'Ember');
CREATE TABLE pops (ip BIGINT, city VARCHAR, country VARCHAR) AS VALUES (4, 'Oslo', 'NO');
CREATE VIEW origins AS SELECT ts, prefix, origin_as, FAMILY(prefix) AS ip FROM route_changes;
CREATE VIEW named AS SELECT ts, customer, city FROM origins o JOIN customers c ON c.asn = o.origin_as JOIN pops p ON p.ip = o.ip;
CREATE VIEW announced AS SELECT THIS_SECOND() AS ts, prefix, COUNT(*) AS n FROM route_changes GROUP BY prefix;
CREATE QUERY filtered AS SELECT COUNT(*) AS entries FROM LATEST(TABLE origins, DESCRIPTOR(ts), DESCRIPTOR(prefix)) WHERE FAMILY(prefix) = 4;
CREATE QUERY checkpointed AS SELECT COUNT(*) AS entries FROM LATEST(TABLE announced, DESCRIPTOR(ts), DESCRIPTOR(prefix)) WHERE FAMILY(prefix) = 4;
CREATE QUERY joined AS SELECT COUNT(*) AS entries FROM LATEST(TABLE named, DESCRIPTOR(ts), DESCRIPTOR(customer, city));
CREATE QUERY by_customer AS WITH t AS (SELECT ts, customer, city FROM named)
SELECT COUNT(*) AS entries FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(customer));
CREATE QUERY by_city AS WITH t AS (SELECT ts, city, customer FROM named)
SELECT COUNT(*) AS entries FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(city));
