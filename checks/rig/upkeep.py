"""An operator who changes a cluster's layout as the manual says, and goes only by what the commands answer."""
import itertools
from rig import *


class Operator:
    def __init__(self, c):
        self.c, self.numbers, self.retired = c, itertools.count(10), set()

    def sites(self):
        return sorted(set(self.c.at) - self.retired)

    def running(self):
        return [node for site in self.sites() for node in self.c.names(site)]

    def console_nodes(self):
        return [node for site in self.sites() if self.c.site(site)["consoles"] for node in self.c.names(site)]

    def api(self, path, body=None, method=None):
        return self.c.api(path, body, method, 120, self.running())

    def command(self, *words):
        at = random.choice([node for node in self.running() if node not in words])
        return self.c.command(*words, "--at", at, timeout=700).returncode == 0

    def await_(self, what, condition, seconds=300):
        """A guard that refuses for good is a bug too."""
        return eventually(condition, seconds, 1) or bug(f"{what} took over {seconds} s; {self.c.problems(self.running())}")

    def insist(self, *words):
        self.await_(" ".join(words), lambda: self.command(*words))

    def trios(self, site):
        """The members of each one that is not retired."""
        return [trio["members"] for trio in self.api("trios")[1]["trios"] if trio["site"] == site and not trio["retired"]]

    def seated(self):
        page = self.api("trios")[1]
        return {node for trio in page["trios"] for node in trio["members"] + trio.get("handing_over", [])} | set(page.get("table_trio", []))

    def change_site(self, name, **settings):
        site = self.c.site(name)
        before = dict(site)
        site.update(settings)
        self.c.save()
        if not (done := self.command("site", "add", name)):
            site.update(before)
        site.pop("ingest", None)  # It would go out of date as seats move.
        self.c.save()
        return done

    def set_consoles(self, site, on):
        return self.change_site(site, consoles=on, **({"ingest": trios} if (trios := self.trios(site)) else {}))

    def add_nodes(self, site, count):
        nodes = [f"{site}-{next(self.numbers)}" for _ in range(count)]
        for node in nodes:
            self.c.add_node(site, node)
        self.c.save()
        for node in nodes:
            self.await_("adding " + node, lambda: self.c.command("nodes", "add", node, "--at", random.choice(list(self.c.processes))).returncode == 0)
        if nodes:
            self.c.form(*nodes)
        return nodes

    def remove_node(self, site, node):
        """Destroys its disk as soon as it is released."""
        if not self.command("nodes", "remove", node):
            if self.c.api(f"nodes/{node}/undrain", "", at=[other for other in self.running() if other != node])[0] != 404:
                return False
        self.c.site(site)["nodes"] = [each for each in self.c.site(site)["nodes"] if each["name"] != node]
        self.c.save()
        self.c.kill(node)
        self.c.wipe(node)
        return True

    def add_site(self, **settings):
        self.retired.add(site := f"site{next(self.numbers)}")  # Nobody asks its nodes before they run.
        self.c.add_site(site, 3, **settings)
        self.c.save()
        self.insist("site", "add", site)
        self.c.form(*self.c.names(site))
        self.retired.remove(site)
        return site

    def switch_off(self, site):
        """Retires a site, and destroys its disks. Its raw rows are owed until it is removed."""
        self.await_("switching the consoles off", lambda: self.set_consoles(site, False))
        self.insist("site", "suspend", site)
        for node in self.c.names(site):
            self.insist("nodes", "drain", node)
        self.retired.add(site)
        self.c.kill(*self.c.names(site))
        self.c.wipe(*self.c.names(site))
