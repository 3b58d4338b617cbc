#!/usr/bin/env python3
"""What a node sees of a lasting connection when its sender is killed, and when a sender that goes on closes it."""
import multiprocessing
import os
import signal
import socket
import time


def sender(port, dies):
    with socket.create_connection(('127.0.0.1', port)) as connection:
        for _ in range(8):
            connection.sendall(b'batch')
            connection.recv(99)
            time.sleep(0.25)
        if dies:
            os.kill(os.getpid(), signal.SIGKILL)


if __name__ == '__main__':
    for dies in (True, False):
        with socket.create_server(('127.0.0.1', 0)) as server:
            multiprocessing.Process(target=sender, args=(server.getsockname()[1], dies)).start()
            connection, batches = server.accept()[0], 0
            while connection.recv(99):
                connection.sendall(b'receipt')
                batches += 1
            state = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0]
            print('killed:' if dies else 'alive: ', batches, 'batches, then an orderly end, in TCP state', state)
