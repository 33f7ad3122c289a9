"""A network of real processes on loopback, and the faults that can be done to it."""
import collections
import json
import os
import random
import shlex
import signal
import subprocess
import sys
import threading

import wire

CHECKOUT = os.path.abspath(os.path.join(os.path.dirname(__file__), "..", ".."))
BIN = os.environ.get("HARBOR_BIN", os.path.join(CHECKOUT, "bin"))
FIRST_GROUP, SLOTS, PROXY_OFFSET = 61000, 7, -8000
# A host has ports for each ledger. A signer has one, in peer, and no api.
Machine = collections.namedtuple("Machine", "name validator peer api")


class Cluster:
    """Each machine runs under a group id of its own, by which nftables tells who dialled a link."""

    def __init__(self, folder, flags, delay=0, keep_blocks=0):
        self.folder, self.home = folder, os.path.join(folder, "net")
        self.table, self.rules, self.lock = f"harbor_record_{os.getpid()}", {}, threading.Lock()
        self.running, self.others, self.slots, self.delay = {}, [], {0: 0, 1: 1}, delay
        made = self.harbor(f"devnet up --detach --accounts 0 --consumers 1 {flags}", 90)
        self.harbor("devnet down")
        if "error" in made:
            raise RuntimeError(made["error"])
        self.network = made["network"]
        with open(f"{self.home}/devnet/plan.json") as file:
            plan = json.load(file)
        def ports(entry):
            return [int(entry[k].split(":")[1]) for k in ("peer", "api")]
        self.machines = [Machine(f"v{v}", v, *ports(entry)) for v, entry in enumerate(plan["hosts"])]
        self.size = len(self.machines)
        if plan.get("standby_hosts"):
            self.machines += [Machine(f"v{v}-standby", v, *ports(plan["spare"][v])) for v in range(self.size)]
        self.hosts = list(range(len(self.machines)))
        if os.path.exists(f"{self.home}/devnet/v0-signer"):
            self.machines += [Machine(f"v{v}-signer", v, ports(plan["spare"][-1])[0] + v, 0) for v in range(self.size)]
        self.signers, self.follower = list(range(len(self.hosts), len(self.machines))), len(self.machines)
        for h in self.hosts[1:] if keep_blocks else []:
            path = f"{self.home_of(h)}/validator.toml"
            with open(path) as file:
                text = file.read()
            with open(path, "w") as file:
                file.write(text.replace("keep_blocks = 0", f"keep_blocks = {keep_blocks}"))
        if delay:
            far = {h: random.randint(delay // 4, delay) for h in self.hosts}
            self.others.append(subprocess.Popen([sys.executable, os.path.join(os.path.dirname(__file__), "delay.py"), str(PROXY_OFFSET),
                                                 *(f"{self.machines[h].peer + s}:{far[h]}" for h in self.hosts for s in range(SLOTS))], stderr=subprocess.DEVNULL))

    def command(self, program, line, home=None):
        return [os.path.join(BIN, program), *shlex.split(line), "--json", "--home", home or self.home]

    def harbor(self, line, timeout=40, home=None, program="harbor"):
        try:
            done = subprocess.run(self.command(program, line, home), capture_output=True, text=True, timeout=timeout,
                                  stdin=subprocess.DEVNULL, env={**os.environ, "HARBOR_PASSPHRASE": ""})
        except subprocess.TimeoutExpired:
            return {"error": "no end"}
        lines = [json.loads(text) for text in done.stdout.splitlines()] if done.stdout.startswith('{"') else []
        out = lines[0] if len(lines) == 1 and not line.startswith(("events", "history")) else {"lines": lines}
        return {**out, "error": done.stderr.strip()[-400:]} if done.returncode else out

    def lab(self, line):
        return self.harbor(line, 60, program="harbor-lab")

    def spawn(self, line, log, home=None, **how):
        with open(os.path.join(self.folder, log), "a") as file:
            process = subprocess.Popen(self.command("harbor", line, home), stderr=file, start_new_session=True, **{"stdout": file, **how})
        self.others.append(process)
        return process

    def home_of(self, m):
        return os.path.join(self.home, "devnet", self.machines[m].name)

    def port(self, m, ledger):
        return 1500 + ledger if m == self.follower else self.machines[m].api + self.slots[ledger]

    def start(self, m):
        self.running[m] = self.spawn("signer run" if m in self.signers else "validator run", f"{self.machines[m].name}.log",
                                     self.home_of(m), group=FIRST_GROUP + m)

    def nodes(self, m, ledger=None):
        """The process ids of the nodes that a supervisor has started."""
        found, parent = [], self.running[m].pid
        try:
            for task in os.listdir(f"/proc/{parent}/task"):
                with open(f"/proc/{parent}/task/{task}/children") as children:
                    found += map(int, children.read().split())
        except OSError:
            pass
        return [pid for pid in found if ledger is None or self.is_of(pid, ledger)]

    @staticmethod
    def is_of(pid, ledger):
        try:
            return any(f"/data/{ledger}-" in os.path.realpath(f"/proc/{pid}/fd/{fd}") for fd in os.listdir(f"/proc/{pid}/fd"))
        except OSError:
            return False

    @staticmethod
    def send(pids, number):
        for pid in pids:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass

    def kill(self, machines):
        machines = [m for m in machines if self.running[m].poll() is None]
        self.send([pid for m in machines for pid in [self.running[m].pid, *self.nodes(m)]], signal.SIGKILL)
        for m in machines:
            self.running[m].wait()

    def cut(self, name, links, ledger=None, how="drop"):
        """Drops what a sends to b, for each (a, b), until mend(name).

        "drop" takes every packet, "mute" lets bare acknowledgements pass so that b can still talk to a, and
        "loss" takes three in ten."""
        extra = {"drop": "", "mute": "ip length > 80", "loss": "numgen random mod 10 < 3"}[how]
        slots = range(SLOTS) if ledger is None else [self.slots[ledger]]
        with self.lock:
            self.rules[name] = [
                f"ct direction {direction} ct mark {{ {', '.join(str(self.mark(*order(a, b), s)) for a, b in links for s in slots)} }} {extra} drop"
                for direction, order in (("original", lambda a, b: (a, b)), ("reply", lambda a, b: (b, a)))]
            self.apply()

    def mend(self, name):
        with self.lock:
            self.rules.pop(name, None)
            self.apply()

    @staticmethod
    def mark(dialler, listener, slot):
        return 1 << 24 | dialler << 16 | listener << 8 | slot

    def apply(self):
        marks = ", ".join(f"{FIRST_GROUP + a} . {machine.peer + s} : {self.mark(a, b, s)}"
                          for a in self.hosts + [self.follower] for b, machine in enumerate(self.machines) for s in range(SLOTS if machine.api else 1))
        detours = ", ".join(f"{self.machines[h].peer + s} : {self.machines[h].peer + s + PROXY_OFFSET}" for h in self.hosts for s in range(SLOTS))
        far = f"""chain far {{ type nat hook output priority -100
                      meta skgid >= {FIRST_GROUP} ip protocol tcp redirect to : tcp dport map {{ {detours} }}
                  }}""" if self.delay else ""
        drops = "\n".join(rule for rules in self.rules.values() for rule in rules)
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""
            table ip {self.table}
            flush table ip {self.table}
            table ip {self.table} {{
                chain name_links {{ type filter hook output priority -150
                    oif lo ct state new ct mark set meta skgid . tcp dport map {{ {marks} }}
                }}
                {far}
                chain cuts {{ type filter hook input priority 0
                    {drops}
                }}
            }}""")

    def status(self, m, ledger):
        answer = wire.call(self.port(m, ledger), "GetStatus", {}, 2)
        return answer if answer.get("ledger_id") == ledger else {"error": "lost"}

    def down(self):
        self.kill(self.running)
        for process in self.others:
            process.kill()
            process.wait()
        subprocess.run(["nft", "delete", "table", "ip", self.table], capture_output=True)
