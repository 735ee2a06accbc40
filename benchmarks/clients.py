"""Rows a second from a running cluster into each kind of client.

    crossdock generate data --orders 3000000 && crossdock load orders data/orders
    python benchmarks/clients.py postgresql://admin:PASSWORD@127.0.0.1:5432/crossdock grpc://127.0.0.1:8815

It needs the packages in tests/requirements.txt. Each figure is the median of several runs, which take turns.
"""
import argparse
import os
import socket
import statistics
import struct
import subprocess
import time
from urllib.parse import urlsplit

import adbc_driver_flightsql.dbapi as flight
import psycopg


def bare_socket(url, sql):
    """Throws the bytes away unparsed, so this is what the server can do."""
    with psycopg.connect(url, sslmode="disable") as connection, socket.socket(fileno=os.dup(connection.fileno())) as link:
        link.setblocking(True)
        link.sendall(b"Q" + struct.pack("!I", len(sql.encode()) + 5) + sql.encode() + b"\0")
        buffer, tail = bytearray(1 << 20), b""
        while not tail.endswith(b"Z\0\0\0\5I"):
            count = link.recv_into(buffer)
            assert count, "the connection was closed"
            tail = (tail + buffer[max(count - 64, 0):count])[-64:]
        assert b"SELECT " in tail, "the query failed"


def psql_copy(url, sql):
    subprocess.run(["psql", "-Xq", "-c", rf"\copy ({sql}) to /dev/null csv", url], check=True)


def psycopg_rows(url, sql):
    with psycopg.connect(url) as connection:
        connection.execute(sql).fetchall()


def flight_into(fetch, url, flight_url, sql, **headers):
    login = {"username": urlsplit(url).username, "password": urlsplit(url).password}
    login |= {f"adbc.flight.sql.rpc.call_header.crossdock-{name}": value for name, value in headers.items()}
    with flight.connect(flight_url, db_kwargs=login, autocommit=True) as connection, connection.cursor() as cursor:
        fetch(cursor.execute(sql))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("url")
    parser.add_argument("flight_url")
    parser.add_argument("--sql", default="SELECT * FROM orders")
    parser.add_argument("--runs", type=int, default=5)
    arguments = parser.parse_args()
    url, flight_url, sql = arguments.url, arguments.flight_url, arguments.sql
    clients = {
        "PostgreSQL, a bare socket": lambda: bare_socket(url, sql),
        "PostgreSQL, psql's \\copy to CSV": lambda: psql_copy(url, sql),
        "PostgreSQL, psycopg into tuples": lambda: psycopg_rows(url, sql),
        "Flight SQL, ADBC into Arrow": lambda: flight_into(flight.Cursor.fetch_arrow_table, url, flight_url, sql),
        "… with zstd": lambda: flight_into(flight.Cursor.fetch_arrow_table, url, flight_url, sql, compression="zstd"),
        "… and on 8 connections": lambda: flight_into(flight.Cursor.fetch_arrow_table, url, flight_url, sql, compression="zstd", connections="8"),
        "Flight SQL, ADBC into pandas": lambda: flight_into(flight.Cursor.fetch_df, url, flight_url, sql),
    }
    with psycopg.connect(url) as connection:
        [rows] = connection.execute(f"SELECT count(*) FROM ({sql}) AS result").fetchone()
    rates = {name: [] for name in clients}
    for _ in range(arguments.runs):
        for name, read in clients.items():
            started = time.perf_counter()
            read()
            rates[name].append(rows / (time.perf_counter() - started) / 1e6)
    for name, millions in rates.items():
        print(f"{name:34} {statistics.median(millions):5.2f} million rows a second ({min(millions):.2f} to {max(millions):.2f})")


if __name__ == "__main__":
    main()
