#!/usr/bin/env python3
"""Runs a network under uneven load and overlapping faults, records its clients, and checks the record."""
import argparse
import collections
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import wire
from cluster import CHECKOUT, FIRST_GROUP, Cluster
from faults import DOWNTIME_WINDOW, FAULTS, Faults
from load import CAP, QUILL, TESSEL, USD, Load, now


class Run(Load, Faults):
    def __init__(self, options, folder):
        self.options, self.folder = options, folder
        self.file, self.lock = open(os.path.join(folder, "record.jsonl"), "w"), threading.Lock()
        settings = [f"block_interval={options.interval}ms", "unbonding_period=30s", "maturity_period=8s", "trust_period=15s",
                    "downtime_slash=1%", f"downtime_window={DOWNTIME_WINDOW if options.downtime else 100000}", *options.set]
        self.net = Cluster(folder, f"--validators {options.validators} --standby {options.standby} --stake {options.stake} --block-gap {options.quick}ms "
                           + {"local": "", "remote": "--signers", "standby": "--standby-hosts"}[options.signers] + "".join(f" --set {s}" for s in settings),
                           options.delay, options.prune)
        keys = [wire.Key(wire.sha(b"record %d %d" % (options.seed, i))) for i in range(33)]
        self.key_of, addresses = {k.address: k for k in keys}, [k.address for k in keys]
        self.plain, self.officers, self.phones, self.issuer, self.shop = addresses[:26], addresses[10:16], addresses[29:32], addresses[32], addresses[1]
        self.first_keychain = {"threshold": 2, "keys": self.officers[:3]}
        self.shared = [wire.shared_address(line, self.plain[0], self.first_keychain) for line in range(4)]
        self.managed = addresses[26:28] + self.shared
        self.accounts = self.plain + self.managed
        self.loading, self.reading, self.breaking = (threading.Event() for _ in range(3))
        self.ledgers, self.sent, self.open, self.newest, self.reports, self.burst, self.tops = {}, {}, {}, {}, {}, {}, {}
        self.transfers, self.threads, self.items, self.healed = [], [], itertools.count(1), False
        self.receipts, self.succeeded, self.cut_short = collections.defaultdict(list), set(), set()
        self.carriers, self.voters = ThreadPoolExecutor(64), ThreadPoolExecutor(32)
        self.busy, self.retiring, self.awaited, self.disks = set(), set(), set(options.retire), threading.Semaphore(options.disks)

    def note(self, what, **fields):
        line = json.dumps({"what": what, "at": now(), **fields}, separators=(",", ":"))
        with self.lock:
            if not self.file.closed:
                self.file.write(line + "\n")

    def call(self, v, ledger, method, request, timeout=4, **fields):
        began, answer = now(), wire.call(self.net.port(v, ledger), method, request, timeout)
        if method == "GetTransaction":
            answer.pop("transaction", None)
        self.note(method, node=v, ledger=ledger, began=began, answer=answer, **(fields or {"request": request}))
        return answer

    def ask(self, rng, ledger, name, request):
        for v in rng.sample(self.net.hosts, len(self.net.hosts)):
            if "error" not in (answer := self.call(v, ledger, "Query", {"name": name, "request_json": json.dumps(request)}, 1)):
                return json.loads(answer["answer_json"] or "null")
        time.sleep(0.3)

    def cli(self, line, timeout=25, home=None, **fields):
        began, out = now(), self.net.harbor(line, timeout, home)
        self.note("cli", line=line, began=began, out={k: v for k, v in out.items() if k != "signers"}, **fields)
        return out

    def go(self, work, *arguments):
        def guarded():
            try:
                work(random.Random(f"{self.options.seed} {work.__name__} {arguments}"), *arguments)
            except Exception:
                self.note("harness_error", error=traceback.format_exc())
        self.threads.append(threading.Thread(target=guarded, daemon=True))
        self.threads[-1].start()

    def is_module(self, ledger):
        """There each tx show takes seconds of a processor."""
        return self.options.module != "no" and self.ledgers[ledger]["line"] == TESSEL

    def node_for(self, rng, ledger):
        return rng.choice(self.net.hosts + [self.net.follower] * (ledger == QUILL))

    # What clients read.

    def read(self, rng, v):
        """One reader for each host, so that a frozen one holds up no other."""
        highest = collections.Counter()
        while self.reading.is_set():
            time.sleep(0.01 * len(self.net.hosts))
            ledger = QUILL if v == self.net.follower else rng.choice(list(self.ledgers))
            luck, account, line = rng.random(), rng.choice(self.accounts), self.ledgers[ledger]["line"]
            if luck < 0.5:
                name, request = rng.choice([("balance", {"account": account})] * 2 + [("harbor-account", {"account": rng.choice(self.managed)})] * 5 + [
                    ("harbor-assets", {"account": account}), ("harbor-credit", {"account": account}), ("harbor-frozen", {"asset": USD}), ("harbor-currency", {}),
                    [("stake", {"account": account}), ("supply", {}), ("item", {"item": rng.randint(1, len(self.sent[TESSEL]) // 12 + 1)}), ("loan", {"account": account})][line]])
                floor = rng.choice([0, 0, 0, highest[ledger], highest[ledger] + (ledger not in self.retiring and rng.random() < 0.3)])
                answer = self.call(v, ledger, "Query", {"name": name, "request_json": json.dumps(request), "min_height": floor})
                highest[ledger] = max(highest[ledger], int(answer.get("height", 0)))
                if name == "harbor-account" and answer.get("answer_json") and now() - int(answer["time_ms"]) < 3000:
                    self.reports[line, request["account"]] = json.loads(answer["answer_json"])
            elif luck < 0.7 and self.sent[ledger]:
                tx = rng.choice(self.sent[ledger][-rng.choice([50, 2000, 10 ** 9]):])
                self.call(v, ledger, "GetTransaction", {"id": tx["id"]})
            elif luck < 0.85 and self.sent[ledger]:
                self.preview(rng, v, ledger)
            elif luck < 0.9:
                self.call(v, ledger, "GetHeader", {"height": rng.choice([0, rng.randint(0, highest[ledger])])})
            else:
                self.call(v, ledger, "GetStatus", {})

    def prove(self, rng, number):
        while self.reading.is_set():
            ledger = rng.choice(list(self.ledgers))
            self.call(self.node_for(rng, ledger), ledger, "GetStanding", {"nonce": os.urandom(32).hex(), "wait_ms": rng.choice([1500, 4000])}, 5)
            time.sleep(0.1)

    def archive(self, rng, ledger):
        """Takes each block as soon as some node has it, so pruning hides none, and a block that is replaced later shows."""
        height, known = 1, set()
        while "genesis" not in (answer := wire.call(self.net.port(rng.choice(self.net.hosts), ledger), "GetGenesis", {})) or answer["genesis"]["ledger_id"] != ledger:
            time.sleep(0.2)
        self.note("genesis", ledger=ledger, genesis=answer["genesis"])
        while height <= self.tops.get(ledger, height):
            port = self.net.port(rng.choice(self.net.hosts), ledger)
            try:
                while height <= self.tops.get(ledger, height):
                    block = wire.call(port, "GetBlock", {"height": height}, 3)
                    header = block["block"]["header"]
                    while len(block["results"]) < header["tx_count"]:
                        page = wire.call(port, "GetBlock", {"height": height, "from_index": len(block["results"])}, 3)
                        block["results"] += page["results"]
                        block["transactions"] += page["transactions"]
                    if header["signers"] not in known:
                        self.note("set", hash=header["signers"], members=wire.call(port, "GetValidators", {"height": height})["validators"])
                        known.add(header["signers"])
                    block["transactions"] = [{"id": tx["id"], "memo": tx["memo"]} for tx in block["transactions"]]
                    self.note("block", ledger=ledger, **block)
                    self.succeeded.update(result["id"] for result in block["results"] if not result["failure"])
                    height, self.newest[ledger] = height + 1, header
            except KeyError:
                time.sleep(0.15)

    def follow(self, rng, ledger):
        """Reads the shop's events from one node after another, by the stored cursor."""
        cursor = {}
        while self.reading.is_set():
            v, end = self.node_for(rng, ledger), time.time() + rng.uniform(0.5, 6)
            for message in wire.stream(self.net.port(v, ledger), "StreamEvents", {"after": cursor, "account": self.shop, "follow": True}, 2):
                events = message["events"]
                if len(events) > 1 and rng.random() < 0.1:
                    events, end = events[:rng.randrange(1, len(events))], 0
                cursor = message["cursor"] if events is message["events"] else events[-1]["cursor"]
                self.note("events", ledger=ledger, node=v, account=self.shop, events=events, cursor=cursor)
                if time.time() > end:
                    break
            time.sleep(0.1)

    def credit(self, rng, line):
        """An exchange: harbor events, resumed from its last line. With --follow it is killed now and then."""
        cursor, log = "0:0", f"events{line}.log"
        while self.reading.is_set():
            follows, began = rng.random() < 0.5, now()
            process = self.net.spawn(f"events --ledger {line} --account {self.shop} --after {cursor}" + " --follow" * follows, log, stdout=subprocess.PIPE, text=True)
            killer = threading.Timer(rng.uniform(3, 15) if follows else 30, process.kill)
            killer.start()
            for text in process.stdout:
                if text.endswith("\n") and "cursor" in (event := json.loads(text)):
                    cursor = event["cursor"]
                    self.note("event_line", ledger=line, account=self.shop, line=event)
            killer.cancel()
            with open(f"{self.folder}/{log}") as file:
                advised = process.wait() > 0 and re.findall(r"\d+:\d+@\d+", "".join(file.readlines()[-1:]))
            self.note("events_ended", ledger=line, cursor=cursor, follows=follows, code=process.returncode, began=began, advised=advised)
            cursor = advised[-1] if advised else cursor
            time.sleep(0.3)

    def user(self, rng, number):
        while self.loading.is_set():
            time.sleep(0.3)
            ledger, account, luck = rng.choice(list(self.ledgers)), rng.choice(self.plain), rng.random()
            if luck < 0.25:
                memo = f"cli-{number}-{now()}"
                if "error" not in (out := self.cli(f"pay --ledger {ledger} --from bob --to {account} --amount 7 --memo {memo} --expires-in 8s", ledger=ledger, memo=memo)):
                    with open(f"{self.folder}/{memo}.json", "w") as file:
                        json.dump(out, file)
                    self.receipts[ledger].append(file.name)
            elif luck < 0.5:
                self.cli(f"balance {account} --ledger {ledger}", ledger=ledger)
            elif luck < 0.7 and self.sent[ledger] and not self.is_module(ledger):
                self.cli(f"tx show {rng.choice(self.sent[ledger][-3000:])['id']} --ledger {ledger}", ledger=ledger)
            elif luck < 0.9 and self.transfers:
                ledger, tx_id = rng.choice(self.transfers[-rng.choice([30, 300]):])
                self.cli(f"transfer show {tx_id} --ledger {ledger}", ledger=ledger)
            else:
                self.cli(f"stake show {account}", ledger=0)

    def pay_batches(self, rng):
        """Kills each batch a few times, and then runs it until it says that it has finished. It goes by the ledger's name."""
        for number in itertools.count():
            if not self.loading.is_set():
                break
            rows, path = [(rng.choice(self.plain), rng.randint(1, 5)) for _ in range(60)], f"{self.folder}/batch{number}.csv"
            with open(path, "w") as file:
                file.writelines(f"{to},{amount}\n" for to, amount in rows)
            def attempt(seconds, number=number):
                name = [about["name"] for about in list(self.ledgers.values()) if about["line"] == QUILL][-1]
                return self.net.harbor(f"pay --ledger {name} --from carol --batch {self.folder}/batch{number}.csv --memo batch{number} --expires-in 10s", seconds)
            for _ in range(rng.randint(1, 3)):
                attempt(rng.uniform(0.05, 0.8))
            while "error" in (out := attempt(30)) and self.loading.is_set():
                time.sleep(1)
            self.note("batch", ledger=QUILL, memo=f"batch{number}", rows=rows, finished="error" not in out, error=out.get("error"))
            time.sleep(2)
        for number in range(number * self.options.give_up):
            self.note("batch_again", memo=f"batch{number}", error=attempt(20, number).get("error"))

    # The whole run.

    def start_follower(self):
        self.follower = self.net.spawn(f"node run --ledger 1 --index --api 127.0.0.1:{self.net.port(self.net.follower, QUILL)}", "follower.log", group=FIRST_GROUP + self.net.follower)

    def add_ledger(self, ledger, name, slot, line):
        self.net.slots[ledger], self.sent[ledger], self.open[ledger] = slot, [], {}
        self.ledgers[ledger] = {"name": name, "line": line}
        self.note("ledger", ledger=ledger, name=name, slot=slot, line=line)

    def use(self, ledger):
        for work in (self.archive, self.send, self.resend, self.follow):
            self.go(work, ledger)

    def unsettled(self, seconds):
        """The nodes that are not back at work after so long."""
        end, net = time.time() + seconds, self.net
        while True:
            states = {(h, l): net.status(h, l) for l in list(self.ledgers) if l not in self.retiring for h in net.hosts + [net.follower] * (l == QUILL)}
            signing = {(s["node"]["validator"], l) for (_, l), s in states.items() if s.get("node", {}).get("signing")}
            left = [(h, l, s.get("state"), s.get("height"), s.get("first_height"), s.get("node")) for (h, l), s in states.items()
                    if not (s.get("node", {}).get("caught_up") and s["state"] == "running" and (s["first_height"] == "1" or self.options.prune)
                            and (not s["node"]["validator"] or (s["node"]["validator"], l) in signing))]
            if not left or time.time() > end:
                return left
            time.sleep(0.5)

    def set_up(self):
        net, options, rng = self.net, self.options, random.Random(self.options.seed)
        self.module = os.environ.get("HARBOR_MODULE", f"{self.folder}/items.wasm")
        if options.module != "no" and not os.path.exists(self.module):
            subprocess.run(net.command("harbor", f"app build -o {self.module} ./internal/sandbox/testdata/items"), cwd=CHECKOUT, check=True)
        net.apply()
        for m in net.signers + net.hosts:
            net.start(m)
        self.start_follower()
        for ledger, name in enumerate(["provider", "quill"]):
            self.add_ledger(ledger, name, ledger, ledger)
        common = f"--from alice --fee 2 --block-gap {options.quick}ms --wait 2m" + "".join(f" --fund {name}={{0}}" for name in ("alice", "bob", "carol"))
        if left := self.unsettled(40):
            raise RuntimeError(f"the network did not start: {left}")
        for ledger, name, flags in ((TESSEL, "tessel", common.format(10 ** 9) + (f" --module {self.module}" if options.module == "launch" else " --app items")),
                                    (USD, "usd", common.format(10 ** 7) + f" --app lending --issuer {self.issuer} --cap {CAP}")):
            if "error" in (out := net.harbor(f"consumer launch {name} {flags}", 150)):
                raise RuntimeError(out["error"])
            self.add_ledger(ledger, name, ledger, ledger)
        with open(os.path.join(net.home, "keys", "alice.key")) as file:
            alice = wire.Key(wire.unhex(file.read().strip()))
        self.key_of[alice.address] = alice
        if left := self.unsettled(90):
            raise RuntimeError(f"the ledgers did not start: {left}")
        for ledger in range(4):
            grants = [(alice.address, ("pay", {"to": to, "amount": rng.choice([3, 30, 300]) * (1000 if ledger == USD else 10_000)}))
                      for to in self.accounts + [self.issuer] if not wire.is_shared(to)]
            treasury = [(self.plain[0], ("harbor-create", self.first_keychain), ("pay", {"to": self.shared[ledger], "amount": 2500}))]
            treasury += [(self.issuer, ("harbor-allow", {"ledger_id": to, "allowed": True})) for to in (0, QUILL) if ledger == USD]
            for batch in (grants, treasury):
                self.carry(0, ledger, [self.sign(rng, ledger, sender, operations, life=30000) for sender, *operations in batch], 10000)
            if self.open[ledger]:
                raise RuntimeError("the accounts were not funded")
        for ledger in (0, QUILL):
            self.vote(f"consumer upgrade {ledger} --fee 2")
        net.harbor(f"network export {self.folder}/first.json")
        net.harbor(f"network join {self.folder}/first.json", home=f"{self.folder}/vault")
        self.note("ready", network=net.network, validators=net.size, options=vars(options), issuer=self.issuer, cap=CAP, hosts=net.hosts,
                  machines=[m.validator for m in net.machines], rich=[net.harbor(f"keys show {name}")["address"] for name in ("alice", "bob", "carol")])

    def compare(self, ledger):
        """Every node's headers."""
        for v in self.net.hosts + [self.net.follower] * (ledger == QUILL):
            first, hashes = int(self.net.status(v, ledger).get("first_height", 1)) or 1, []
            while first + len(hashes) <= self.tops[ledger]:
                if not (page := wire.call(self.net.port(v, ledger), "GetBlocks", {"from_height": first + len(hashes), "wait_ms": 3000}, 10).get("blocks")):
                    break
                hashes += [b["block"]["certificate"]["block"] for b in page]
            self.note("copy", ledger=ledger, node=v, first=first, hashes=hashes[:self.tops[ledger] - first + 1])

    def last_words(self):
        """What users and operators ask once all is well again. The vault is a home that has been idle since the start."""
        net, jobs = self.net, [("status", None, {}), (f"stake show {self.plain[-1]}", None, {})] + [(f"account show {a}", None, {}) for a in self.managed[1:4]]
        def some(items):
            return items[-3:] + items[::len(items) // 5 + 1]
        for ledger, txs in self.sent.items():
            jobs += [(f"tx show {tx['id']} --ledger {ledger}", None, {"ledger": ledger}) for tx in some(txs)[:1 if self.is_module(ledger) else None]]
            jobs += [(f"transfer show {tx_id} --ledger {ledger}", None, {"ledger": ledger}) for tx_id in some([t for l, t in self.transfers if l == ledger and t in self.succeeded])]
            jobs += [(f"receipt verify {path}", f"{self.folder}/vault", {}) for path in self.receipts[ledger][:1] + self.receipts[ledger][-1:]]
            jobs += [(f"{words} --ledger {ledger}", None, {}) for words in ("asset show", "asset frozen --asset 3")]
        jobs += [(f"history {a} --ledger 1 --node http://127.0.0.1:{net.port(net.follower, QUILL)}", None, {"ledger": QUILL, "account": a}) for a in (self.shop, self.shared[QUILL])]
        jobs += [("signer status" if m in net.signers else "validator status --wait 15s", net.home_of(m), {"machine": m}) for m in net.hosts + net.signers]
        with ThreadPoolExecutor(6) as pool:
            audit = pool.submit(net.harbor, "audit", 150, program="harbor-lab")
            list(pool.map(lambda job: self.cli(job[0], 40, job[1], last_word=True, **job[2]), jobs))
        self.note("audit", out=audit.result())

    def play(self):
        net, options = self.net, self.options
        self.set_up()
        for flag in (self.loading, self.reading, self.breaking):
            flag.set()
        for ledger in range(4):
            self.use(ledger)
        for work, *arguments in ([(self.read, v) for v in net.hosts + [net.follower]] + [(self.prove, n) for n in range(4)]
                                 + [(self.credit, line) for line in (QUILL, TESSEL, USD)] + [(self.user, 0), (self.user, 1), (self.user, 2), (self.pay_batches,)]
                                 + [(self.retire, line) for line in options.retire] + [(self.upgrade,)] * (options.module == "upgrade")
                                 + [(self.schedule,)] * (not options.control) + [(self.offend,)] * options.offence):
            self.go(work, *arguments)
        time.sleep(options.duration)
        self.breaking.clear()
        for _ in range(180):
            if not self.busy and not net.rules:
                break
            time.sleep(0.5)
        net.lab("fault relay-start")
        self.note("healed")
        self.healed = True
        self.note("settled", left=self.unsettled(45), exited=[net.machines[m].name for m, process in net.running.items() if process.poll() is not None])
        for _ in range(120):
            if self.awaited:
                time.sleep(1)
                time.sleep(0 if self.awaited else 15)
        self.note("takeovers", missing=list(self.awaited))
        self.loading.clear()
        time.sleep(options.drain)
        self.reading.clear()
        self.carriers.shutdown()
        self.note("readers_stop")
        self.last_words()
        for ledger in sorted(self.ledgers, reverse=True):
            self.tops[ledger] = max(int(self.newest.get(ledger, {}).get("height", 0)), *(int(net.status(v, ledger).get("height", 0)) for v in net.hosts))
        self.note("end", tops=self.tops)
        for ledger in self.ledgers:
            self.compare(ledger)
        for _ in range(60):
            if any(int(self.newest.get(ledger, {}).get("height", 0)) < top for ledger, top in self.tops.items()):
                time.sleep(0.5)
        for name in [m.name for m in net.machines] + ["follower"]:
            with open(f"{self.folder}/{name}.log", errors="replace") as log:
                self.note("log", name=name, alarms=[l[:400] for l in log if "panic" in l or "fatal error" in l or "another process uses" in l
                                                    or "the node is down" in l and "signal: killed" not in l][:20])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=random.randrange(10 ** 6), help="fixes the keys and the draw of faults, not their timing")
    add("--duration", type=int, default=90, help="seconds of faults")
    add("--drain", type=int, default=18, help="quiet seconds at the end")
    add("--validators", type=int, default=4)
    add("--standby", type=int, default=0, help="further validators without a seat")
    add("--stake", default="even")
    add("--calm", type=int, default=4, help="divides the amounts of stake that move")
    add("--signers", choices=["local", "remote", "standby"], default="local", help="standby gives each validator a remote signer and two hosts")
    add("--quick", type=int, default=0, help="the consumers' block gap in milliseconds")
    add("--module", choices=["no", "launch", "upgrade"], default="no", help="whether the ledger of items is a module, or moves to one")
    add("--delay", type=int, default=0, help="the longest delay of a link, each way, in milliseconds")
    add("--prune", type=int, default=0, help="keep_blocks on every host but the first; it takes over four minutes to show")
    add("--rate", type=int, default=90, help="about so many transactions a second, on all ledgers together")
    add("--interval", type=int, default=500, help="block_interval in milliseconds")
    add("--gap", type=float, default=3, help="mean seconds between faults")
    add("--length", type=float, default=1, help="multiplies the length of faults")
    add("--disks", type=int, default=1, help="how many validators may be recovering from lost files at once")
    add("--faults", default=FAULTS, help="the kinds to draw from; repeat one to make it likelier")
    add("--set", action="append", default=[], help="a setting of the network")
    add("--offence", action="store_true", help="one validator double-signs")
    add("--downtime", action="store_true", help="a short downtime window, which one validator misses on one ledger")
    add("--retire", type=int, action="append", default=[], help="retire this consumer amid the faults, and take it over")
    add("--mid-vote", action="store_true", help="each ledger that is to retire is frozen until it has")
    add("--give-up", action="store_true", help="with one --retire: most validators lose its last blocks, and a vote ends it before them")
    add("--serial", action="store_true", help="one fault of 9 s at a time, on first hosts only")
    add("--control", action="store_true", help="no faults at all")
    add("--keep", metavar="FILE", help="save the record here, and the logs in FILE.logs")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder, run = tempfile.mkdtemp(prefix="harbor-record-"), None
    try:
        print("seed", options.seed, *sys.argv[1:], flush=True)
        try:
            run = Run(options, folder)
            run.play()
        except Exception:
            print(f"{traceback.format_exc()}SET-UP FAILED")
            return 2
        finally:
            if run:
                with run.lock:
                    run.file.close()
                run.net.down()
            if run and options.keep:
                shutil.copy(f"{folder}/record.jsonl", options.keep)
                shutil.copytree(folder, options.keep + ".logs", dirs_exist_ok=True, ignore=lambda _, names: [n for n in names if not n.endswith(".log")])
        return subprocess.run([sys.executable, os.path.join(os.path.dirname(__file__), "check.py"), f"{folder}/record.jsonl"]).returncode
    finally:
        shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    code = main()
    sys.stdout.flush()
    os._exit(code)
