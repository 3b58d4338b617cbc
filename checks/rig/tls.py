"""A cluster that speaks TLS, under a certificate authority of its own."""
import http.client, json, os, ssl, subprocess

from .cluster import Cluster


def openssl(words):
    subprocess.run(["openssl", *words.split()], check=True, capture_output=True)


def issue(authority="ca", key="rsa:2048", host="IP:127.0.0.1"):
    """Replaces node.crt and node.key. The authority is made if it is new, and all.crt has every one."""
    if not os.path.exists(authority + ".crt"):
        openssl(f"req -x509 -newkey rsa:2048 -nodes -subj /CN={authority} -keyout {authority}.key -out {authority}.crt")
        with open("all.crt", "a") as file:
            file.write(open(authority + ".crt").read())
    openssl(f"req -x509 -newkey {key} -nodes -subj /CN=node -CA {authority}.crt -CAkey {authority}.key -keyout new.key -out new.crt"
            f" -addext subjectAltName={host} -addext basicConstraints=CA:FALSE")
    os.rename("new.key", "node.key")
    os.rename("new.crt", "node.crt")


class SecureCluster(Cluster):
    def __init__(self, sites, sql, **settings):
        self.renew()
        super().__init__(sites, sql, tls={"certificate": "node.crt", "key": "node.key"}, **settings)

    def renew(self, **how):
        issue(**how)
        self.trust = ssl.create_default_context(cafile="all.crt")

    def url(self, node):
        return f"https://127.0.0.1:{self.ports[node]}"

    def request(self, node, path, body=None, timeout=5, method=None, headers={}, token=None):
        connection = http.client.HTTPSConnection("127.0.0.1", self.ports[node], timeout=timeout, context=self.trust)
        connection.request(method or ("GET" if body is None else "POST"), path, json.dumps(body) if isinstance(body, dict) else body,
                           {"Authorization": "Bearer " + (token or self.token), **headers})
        return connection.getresponse()
