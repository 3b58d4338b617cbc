#!/usr/bin/env python3
"""Everyday calls of psycopg and pgJDBC, with a list, an address, a date or an interval, must work as in PostgreSQL.
--control makes the same statements with constants, and reads the interval as text."""
import ipaddress
from rig.pgport import *


def rows(statement, value, constant):
    return lambda server: server.connect().execute(*([statement % constant] if CONTROL else [statement, [value]])).fetchall()


def first_value(statement, setter, constant, getter="getObject"):
    text = statement.replace("?", constant) if CONTROL else statement
    return lambda server: server.jdbc(f'PreparedStatement p = c.prepareStatement("{text}"); {"" if CONTROL else setter}'
                                      f'ResultSet r = p.executeQuery(); r.next(); IO.println(r.{"getString" if CONTROL else getter}(1));')


conclude(unlike_outcomes({
    "psycopg's list of numbers": rows("SELECT id FROM owners WHERE id = ANY(%s) ORDER BY 1", [1, 3], "ARRAY[1, 3]"),
    "psycopg's list of texts": rows("SELECT id FROM owners WHERE customer = ANY(%s) ORDER BY 1", ["c1", "c3"], "ARRAY['c1', 'c3']"),
    "psycopg's address": rows("SELECT count(*) FROM hosts WHERE address = %s", ipaddress.ip_address("192.0.2.7"), "'192.0.2.7'"),
    "psycopg's network": rows("SELECT count(*) FROM hosts WHERE prefix = %s", ipaddress.ip_network("192.0.2.0/24"), "'192.0.2.0/24'"),
    "pgJDBC's setDate": first_value("SELECT count(*) FROM owners WHERE now() > ?", 'p.setDate(1, java.sql.Date.valueOf("2020-01-05"));', "'2020-01-05'"),
    "pgJDBC's getObject of an interval": first_value("SELECT INTERVAL '90 seconds'", "", ""),
}, "CREATE TABLE hosts (address INET, prefix CIDR, PRIMARY KEY (address));"))
