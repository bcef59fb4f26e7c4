"""Usage: proxy.py LISTEN_PORT SERVER_PORT. A TCP proxy that changes no byte.

Once the file "hold" exists, it delays the next request until the file "deliver" exists.
"""
import os, select, socket, sys, threading, time

def forward_connection(client):
    server = socket.create_connection(("127.0.0.1", int(sys.argv[2])))
    while True:
        source = select.select([client, server], [], [])[0][0]
        data = source.recv(65536)
        if not data:
            return
        if source is client and os.path.exists("hold"):
            while len(data) < 64:  # The length of a request is a TLS record of its own.
                data += client.recv(65536)
            print("held", flush=True)
            while rest := client.recv(65536):  # It ends with the kill of the client.
                data += rest
            while not os.path.exists("deliver"):
                time.sleep(0.02)
            server.sendall(data)
            server.recv(65536)
            print("delivered", flush=True)
            return
        (server if source is client else client).sendall(data)

listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
print("listening", flush=True)
while True:
    connection = listener.accept()[0]
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    threading.Thread(target=forward_connection, args=(connection,), daemon=True).start()
