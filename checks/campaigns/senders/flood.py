"""flood.py PORT: sends a node one-off requests of 20,000 rows on six connections, as fast as it answers."""
import http.client, json, os, sys, threading, time

BODY = json.dumps({"source": "flood", "rows": [{"v": v} for v in range(20_000)]}).encode()


def flood():
    while True:
        try:
            connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]), timeout=10)
            connection.request("POST", "/v1/streams/bulk/batches", BODY, {"Authorization": "Bearer " + os.environ["BRAID_TOKEN"]})
            if connection.getresponse().status != 200: time.sleep(.1)
        except (OSError, http.client.HTTPException):
            time.sleep(.1)


for _ in range(6): threading.Thread(target=flood).start()
