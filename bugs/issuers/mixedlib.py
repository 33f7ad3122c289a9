"""Four validators that are founded as the manual says, each on a program of its own."""
from modlib import *
import modlib
OLD_SRC = os.environ["HARBOR_040"]
OLD = OLD_SRC + "/bin/harbor"


class Founded:
    def __init__(self, net, programs, settings="approve_modules = true\n", *flags):
        self.net, self.running = net, {}
        os.chdir(net.dir)
        net.program, names = OLD, ["v%d" % i for i in range(len(programs))]
        for i, name in enumerate(names):
            net.must("validator", "init", name, "--address", "127.0.0.1:%d" % (12000 + 1000 * i), "--api", "127.0.0.1:%d" % (12500 + 1000 * i), "--out", name + ".json", home=net.path(name))
        for key in ("alice", "bob", "carol"):
            net.must("keys", "new", key)
        net.must("network", "init", *(n + ".json" for n in names), "--fund", "alice=1000000000", *flags)
        net.must("network", "join", "network.json")
        for i, name in enumerate(names):
            net.must("network", "join", "network.json", home=net.path(name))
            with open(net.path(name, "validator.toml"), "a") as f:
                f.write("\n" + settings)
            self.start(i, programs[i])
        net.must("validator", "status", "--wait", "1m", home=net.path("v0"))

    def start(self, i, program):
        if i in self.running:
            self.running[i].terminate()
            self.running[i].wait(40)
        log = open(self.net.path("v%d.log" % i), "a")
        self.running[i] = subprocess.Popen([program, "validator", "run"], env={**os.environ, "HARBOR_HOME": self.net.path("v%d" % i)}, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def trouble(self):
        return [l.strip()[:260] for i in self.running for l in open(self.net.path("v%d.log" % i), errors="replace") if re.search("ERROR|disagree|panic:|crash", l)]


os.environ["HARBOR_PASSPHRASE"] = ""


def status(v, slot):
    return call("http://127.0.0.1:%d" % (12500 + 1000 * v + slot), "GetStatus") or {}


def roll(hosts, which, slots):
    """Upgrades validators one at a time, each once the last is back."""
    for i in which:
        hosts.start(i, HARBOR)
        if not until(lambda: all(status(i, s).get("node", {}).get("caught_up") for s in slots), 120):
            raise SetupFailed("v%d did not come back: %s" % (i, hosts.trouble()[-3:]))


def await_rules(slots, rules=6):
    if not until(lambda: all(status(v, s).get("rules") == rules for v in range(4) for s in slots), 90):
        raise SetupFailed("the rules did not move")
