#!/usr/bin/python3
"""SQLAlchemy, psqlODBC and pgJDBC list tables, columns and keys, and read through a cursor. Each must get what PostgreSQL gives.
It needs Debian's python3-sqlalchemy, python3-psycopg2, python3-pyodbc and odbc-postgresql. Under another Python it checks that one's SQLAlchemy, such as 2.
With --control they only run a SELECT."""
from rig.pgport import *

try:
    import psycopg2, pyodbc, sqlalchemy
except ImportError as missing:
    unclear(missing)
DRIVER = need(glob.glob("/usr/lib/*/odbc/psqlodbcw.so"), "psqlODBC is not installed")[0]
ROUTES = "CREATE TABLE routes (note VARCHAR, net CIDR, cost DECIMAL(18, 2), up BOOLEAN NOT NULL, peer BIGINT, PRIMARY KEY (net, peer));\n"
TABLES = ["owners", "routes"]


def inspector(server):
    return sqlalchemy.inspect(sqlalchemy.create_engine(server.address))


def odbc(server, options=""):
    return pyodbc.connect(f"DRIVER={DRIVER};SERVER=127.0.0.1;PORT={server.port};DATABASE=postgres;UID=braid;PWD={server.password};{options}", autocommit=True).cursor()


def reflected(server):
    engine = sqlalchemy.create_engine(server.address)
    table = sqlalchemy.Table("owners", sqlalchemy.MetaData(), autoload_with=engine)
    return engine.connect().execute(table.select().order_by(*table.primary_key)).fetchall()


def by_cursor(server):
    with psycopg2.connect(server.address).cursor("some") as rows:
        rows.execute("SELECT id FROM owners WHERE id > %s ORDER BY id", [0])
        return [rows.fetchone(), rows.fetchmany(1), rows.fetchall(), rows.fetchall()]


def by_psycopg_cursor(server):
    with server.connect(autocommit=False).cursor("some") as rows:
        rows.itersize = 2
        return list(rows.execute("SELECT id FROM owners WHERE id > %s ORDER BY id", [0]))


def jdbc(call, *columns):
    """For each catalog, as a database browser does."""
    shown = ' + " " + '.join(f'r.getString("{column}")' for column in columns)
    return lambda server: server.jdbc("var m = c.getMetaData(); String catalog = c.getCatalog();"
                                      f"for (ResultSet r = m.{call}; r.next(); ) IO.println({shown});")


CALLS = {
    "SELECT": lambda server: [tuple(row) for row in odbc(server).execute("SELECT * FROM owners ORDER BY id")],
    "SQLAlchemy's tables": lambda server: sorted(set(inspector(server).get_table_names()) & set(TABLES)),
    "SQLAlchemy's columns": lambda server: [(c["name"], c["type"].python_type if c["name"] != "net" else repr(c["type"]), c["nullable"])
                                            for c in inspector(server).get_columns("routes")],
    "SQLAlchemy's key": lambda server: inspector(server).get_pk_constraint("routes"),
    "SQLAlchemy's other constraints": lambda server: [getattr(inspector(server), "get_" + kind)("routes")
                                                      for kind in ("foreign_keys", "indexes", "unique_constraints", "check_constraints")],
    "SQLAlchemy's reflection": reflected,
    "ODBC's tables": lambda server: [(row[1], row[2], row[3]) for row in odbc(server).tables("routes")],
    "ODBC's columns": lambda server: [(row[3], row[10]) for row in odbc(server).columns("routes")],
    "ODBC's key": lambda server: [(row[3], row[4], row[5]) for row in odbc(server).primaryKeys("routes")],
    "ODBC's cursor": lambda server: [tuple(row) for row in odbc(server, "UseDeclareFetch=1;Fetch=2").execute("SELECT id FROM owners ORDER BY id")],
    "pgJDBC's tables": jdbc('getTables(catalog, "public", "routes", null)', "TABLE_NAME", "TABLE_TYPE"),
    "pgJDBC's columns": jdbc('getColumns(catalog, "public", "routes", "%")', "COLUMN_NAME", "DATA_TYPE", "IS_NULLABLE"),
    "pgJDBC's key": jdbc('getPrimaryKeys(catalog, "public", "routes")', "COLUMN_NAME", "KEY_SEQ", "PK_NAME"),
    "pgJDBC's catalogs": lambda server: server.jdbc("""var m = c.getMetaData(); int n = 0;
        for (ResultSet each = m.getCatalogs(); each.next(); )
          for (ResultSet r = m.getColumns(each.getString(1), "public", "owners", "%"); r.next(); ) n++;
        IO.println(n);"""),
    "psycopg2's cursor": by_cursor,
    "psycopg's cursor": by_psycopg_cursor,
    "information_schema": lambda server: server.psql("SELECT column_name, is_nullable FROM information_schema.columns WHERE table_name = 'routes'"
                                                     " AND table_catalog = current_database() AND table_catalog = current_catalog ORDER BY ordinal_position"),
}
braid_port, reference, wrong = Braid(ROUTES), Reference(ROUTES), []
for name, call in list(CALLS.items())[:1 if CONTROL else None]:
    theirs = call(reference)
    try:
        ours = call(braid_port)
    except (pyodbc.Error, sqlalchemy.exc.SQLAlchemyError, psycopg.Error, psycopg2.Error, Refused) as error:
        ours = " ".join(str(error).split())[:300]
    say(name, "agrees" if ours == theirs else "differs")
    if ours != theirs:
        wrong.append(f"{name}: {ours}, not {theirs}")
conclude("\n".join(wrong))
