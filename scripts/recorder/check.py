#!/usr/bin/env python3
"""Checks a record of record.py against the promises. It runs no code of Harbor's: python3 check.py RECORD"""
import bisect
import collections
import gc
import json
import sys

import wire
from model import ANY, USD, Model, movements
from wire import ABROAD, FEE_POOL, STAKE_POOL, expiry_of

FINAL = ("succeeded", "failed", "expired")
DECREES = ("asset:frozen", "asset:unfrozen", "asset:paused", "asset:resumed")
KEYLESS = (ABROAD, STAKE_POOL)
FIRST_FUNDS = [10 ** 9, 10 ** 9, 10 ** 9, 10 ** 7]
# The manual gives no figure for these. Each is many times what it describes.
STALE_MS = 5000
STALL_MS = 15000
CHECKS = {}
LOSSES = ("give-up", "half-lost", "wipe", "rollback", "restore", "image", "raw-image", "new-host", "lost-key")
# Since 0.3.0 (docs/using.md): it moves nothing.
MEMO_MARK = {"kind": "tx:memo", "from": "", "to": "", "amount": "0", "subject": ""}


def check(function):
    """Registers a check. Its docstring is the promise."""
    CHECKS[function.__name__] = function
    return function


def load(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


class Timeline:
    """Values by key, each as it stood after any height."""

    def __init__(self):
        self.heights, self.values = collections.defaultdict(list), collections.defaultdict(list)

    def set(self, key, height, value):
        self.heights[key].append(height)
        self.values[key].append(value)

    def get(self, key, height=1 << 60, default=0):
        place = bisect.bisect_right(self.heights.get(key, ()), height)
        return self.values[key][place - 1] if place else default

    def add(self, key, height, amount):
        self.set(key, height, self.get(key) + amount)


class Block:
    def __init__(self, line):
        self.line, self.header, self.certificate = line, line["block"]["header"], line["block"]["certificate"]
        self.height, self.time, self.p, self.next_p, self.matured = (
            int(self.header[k]) for k in ("height", "time_ms", "provider_height", "next_provider_height", "matured_through"))
        self.hash, self.results, self.txs = self.certificate["block"], line["results"], line["transactions"]
        self.own = {"id": "00" * 32, "failure": "", "events": line["events"]}
        self.deliveries = [json.loads(d) for d in line["deliveries_json"]]
        self.events = [(result["id"], event) for result in self.results + [self.own] for event in result["events"]]


class Record:
    def __init__(self, lines):
        self.of = collections.defaultdict(list)
        for line in lines:
            self.of[line["what"]].append(line)
        self.ready, self.healed, self.end = (self.of[k][0] for k in ("ready", "healed", "end"))
        self.genesis = {g["ledger"]: g["genesis"] for g in self.of["genesis"]}
        self.settings = {k: int(v) for k, v in self.genesis[0]["settings"].items() if k != "downtime_outcome"}
        self.sets = {s["hash"]: s["members"] for s in self.of["set"]}
        self.signed = {s["id"]: s for s in self.of["signed"]}
        self.chains = {ledger: [Block(b) for b in self.of["block"] if b["ledger"] == ledger] for ledger in self.genesis}
        # A ledger and its successors are one line, which has the first one's id. Books go by the place in that line.
        self.line = {about["ledger"]: about["line"] for about in self.of["ledger"]}
        self.ends, self.given_up, self.offset = {e["ledger"]: e["end"] for e in self.of["ended"]}, {}, {}
        for ledger in sorted(self.chains):
            last = self.ends.get(ledger, {}).get("height", 1 << 60)
            self.chains[ledger], self.given_up[ledger] = self.chains[ledger][:last], self.chains[ledger][last:]
            self.offset[ledger] = sum(len(self.chains[l]) for l in self.offset if self.line[l] == self.line[ledger])
        self.chains = dict(sorted(self.chains.items()))
        self.undone = {result["id"] for blocks in self.given_up.values() for block in blocks for result in block.results}
        self.saved = {(ledger, result["id"]): (block, index) for ledger, block in self.blocks() for index, result in enumerate(block.results)}
        mended = {m["number"]: m["at"] for m in self.of["mended"] + self.of["recovered"]}
        self.faults = [{**f, "until": mended.get(f["number"], self.end["at"])} for f in self.of["fault"]]
        self.retired = {line["ledger"]: line["at"] for line in self.of["retirement"]}
        self.note_sightings()
        self.last_read = (self.of["readers_stop"] or [self.end])[0]["at"]
        self.funds, self.bonds, self.items, self.loans = Timeline(), Timeline(), Timeline(), Timeline()
        self.keep_books()
        self.tally, self.seen, self.broken, self.remarks, self.current = collections.Counter(), collections.Counter(), collections.defaultdict(list), [], None

    def blocks(self):
        return [(ledger, block) for ledger, chain in self.chains.items() for block in chain]

    def height_at(self, ledger, time):
        return bisect.bisect_right(self.chains[ledger], time, key=lambda block: block.time)

    def blocks_of(self, line):
        return [(ledger, block) for ledger, block in self.blocks() if self.line[ledger] == line]

    def note_sightings(self):
        """overtaken[ledger, height] is when a client first heard of a later block."""
        first, self.overtaken = collections.defaultdict(dict), collections.defaultdict(lambda: 1 << 60)
        told = [(l, l["answer"]["height"]) for l in self.answers("Query") + self.answers("Submit") + self.answers("GetStatus")]
        for line, height in told + [(l, l["block"]["header"]["height"]) for l in self.of["block"]]:
            first[line["ledger"]][int(height)] = min(line["at"], first[line["ledger"]].get(int(height), 1 << 60))
        for ledger, heights in first.items():
            for height in range(min(max(heights), self.ends.get(ledger, {}).get("height", 1 << 60)), 0, -1):
                self.overtaken[ledger, height - 1] = min(self.overtaken[ledger, height], heights.get(height, 1 << 60))

    def is_away(self, name, ledger, begin, end):
        """A split of some first hosts leaves the standbys to do the work."""
        faults = [f for f in self.faults if f["at"] <= end and begin <= f["until"] and f["ledger"] in (None, ledger) and f["kind"] != "site-split"]
        return any(m in f["nodes"] or any(m in link for link in f["links"]) for f in faults for m, v in enumerate(self.ready["machines"]) if name == f"v{v}")

    def block(self, ledger, height):
        chain = self.chains[ledger]
        return chain[int(height) - 1] if 0 < int(height) <= len(chain) else None

    def provider_time(self, height):
        return self.block(0, height).time if height else int(self.genesis[0]["time_ms"])

    def past_the_end(self, ledger, height):
        return int(height) > len(self.chains[ledger])

    def outcome(self, ledger, tx_id):
        block, index = self.saved.get((ledger, tx_id), (None, None))
        return block and ("failed" if block.results[index]["failure"] else "succeeded")

    def answers(self, method):
        return [line for line in self.of[method] if "error" not in line["answer"]]

    def commands(self, start):
        return [line for line in self.of["cli"] if line["line"].startswith(start)]

    def disturbed(self, node, ledger, begin, end, kinds=None):
        return any(f["at"] <= end and begin <= f["until"] and f["ledger"] in (None, ledger) and (not kinds or f["kind"] in kinds)
                   and (node in f["nodes"] or any(node in link for link in f["links"])) for f in self.faults)

    def expect(self, holds, complaint):
        self.seen[self.current] += 1
        if not holds:
            self.broken[self.current].append(complaint() if callable(complaint) else complaint)

    def keep_books(self):
        """Balances, stake, items and loans at every height, from the first state and the events."""
        for member in self.genesis[0]["validators"]:
            self.bonds.set((member["operator"], member["name"]), 0, int(member["power"]))
        for ledger, block in self.blocks():
            h, ledger = self.offset[ledger] + block.height, self.line[ledger]
            for _, e in block.events:
                kind, amount, subject = e["kind"], int(e["amount"]), e["subject"]
                if kind in ("transfer", "fee", "burn", "asset:moved"):
                    asset = int(subject) if kind == "asset:moved" else ledger
                    self.funds.add((ledger, asset, e["from"]), h, -amount)
                    self.funds.add((ledger, asset, e["to"]), h, amount)
                elif kind in ("delegate", "redelegate_to", "undelegate", "redelegate_from", "charged_bond"):
                    self.bonds.add((e["from"], subject), h, amount if kind in ("delegate", "redelegate_to") else -amount)
                elif kind.startswith("item_"):
                    offer = kind in ("item_offered", "item_offer_cancelled")
                    self.items.set(int(subject), h, (e["from"], amount) if offer else (e["to"], 0))
                elif kind.startswith("loan_"):
                    sign = 1 if kind in ("loan_deposited", "loan_borrowed") else -1
                    self.loans.add((e["from"], "deposit" if kind in ("loan_deposited", "loan_withdrawn") else "debt"), h, sign * amount)

    def balance(self, ledger, asset, account, height):
        line = self.line[ledger]
        first = FIRST_FUNDS[line] if self.line[asset] == line and account in self.ready["rich"] else 0
        return first + self.funds.get((line, self.line[asset], account), self.offset[ledger] + height)

    def balance_as_shown(self, ledger, account, height):
        """The ledger's own currency as its nodes had it, also in blocks that were later given up."""
        if not self.given_up[ledger] or not self.past_the_end(ledger, height):
            return self.balance(ledger, ledger, account, height)
        moves = [e for b in self.given_up[ledger] if b.height <= height for _, e in b.events if e["kind"] in ("transfer", "fee", "burn")]
        return self.balance(ledger, ledger, account, len(self.chains[ledger])) + sum(int(e["amount"]) * ((e["to"] == account) - (e["from"] == account)) for e in moves)

    def provider_events(self, *kinds):
        return [(block, e) for block in self.chains[0] for _, e in block.events if e["kind"] in kinds]


@check
def chain(r):
    """Each ledger is one hash chain, every block of it has a quorum's commits, and its results are under its root."""
    for ledger, b in r.blocks():
        where, parent, members = f"block {b.height} of ledger {ledger}", r.block(ledger, b.height - 1), r.sets[b.header["signers"]]
        r.expect(wire.header_hash(b.header) == b.hash and wire.set_hash(members) == b.header["signers"], f"{where}: a wrong hash")
        r.expect(not parent or (parent.hash, parent.header["next_signers"], parent.next_p) == (b.header["parent"], b.header["signers"], b.p)
                 and parent.time < b.time, f"{where} does not follow its parent")
        r.expect(3 * wire.certified_power(b.header, b.certificate, members) > 2 * sum(int(m["power"]) for m in members), f"{where} has no quorum")
        r.expect(wire.merkle_root([wire.result_leaf(x) for x in b.results + [b.own]]) == b.header["results"], f"{where}: results miss the root")


@check
def agreement(r):
    """Every header that any node gave anyone, in a packet too, is the one that the ledger has at the end."""
    def same(ledger, height, block_hash, who):
        if not r.past_the_end(ledger, height):
            r.expect(r.block(ledger, height).hash == block_hash, f"{who} had another block {height} of ledger {ledger}")
    for line in r.answers("GetHeader") + r.answers("GetStanding") + r.answers("GetTransaction") + r.answers("Submit"):
        for holder in [line["answer"], *line["answer"].get("receipts", [])]:
            if certified := holder.get("block"):
                same(line["ledger"], certified["header"]["height"], wire.header_hash(certified["header"]), f"node {line['node']}")
                r.expect(not r.past_the_end(line["ledger"], certified["header"]["height"]) or line["at"] > r.end["at"] - 2000 or r.given_up[line["ledger"]],
                         f"block {certified['header']['height']} of ledger {line['ledger']} is gone")
    for copy in r.of["copy"]:
        for height, block_hash in enumerate(copy["hashes"], copy["first"]):
            same(copy["ledger"], height, block_hash, f"node {copy['node']} at the end")
    for _, block in r.blocks():
        for packet in (d["packet"] for d in block.deliveries if "packet" in d):
            same(packet["header"]["ledger_id"], packet["header"]["height"], packet["certificate"]["block"], "a packet")


@check
def receipts(r):
    """Every receipt proves itself, and at the end stands at its height and index with its outcome."""
    def stands(ledger, header, proven):
        result, height = proven["result"], int(header["height"])
        block, index = r.saved.get((ledger, result["id"]), (None, None))
        r.expect(wire.proven_root(wire.result_leaf(result), proven["index"], header["tx_count"] + 1, wire.unbase64(proven["proof"]))
                 == header["results"], f"the receipt of {result['id']} has a false proof")
        r.expect(result["id"] in r.undone or block and (block.height, index, block.results[index]) == (height, proven["index"], result),
                 f"the receipt of {result['id']} in block {height} of ledger {ledger} does not stand")
    for line in r.answers("Submit"):
        for group in line["answer"]["receipts"]:
            for proven in group["results"]:
                stands(line["ledger"], group["block"]["header"], proven)
    for line in r.answers("GetTransaction"):
        if line["answer"]["status"] in FINAL[:2]:
            stands(line["ledger"], line["answer"]["block"]["header"], line["answer"]["result"])
    for line in r.commands("pay"):
        if "height" in (out := line["out"]) and out.get("status") in FINAL and out["id"] not in r.undone:
            block, _ = r.saved.get((line["ledger"], out["id"]), (None, None))
            r.expect(block and block.height == out["height"] and r.outcome(line["ledger"], out["id"]) == out["status"]
                     and ("error" in out) == (out["status"] == "failed"), f"the receipt of harbor {line['line']} does not stand")


@check
def at_most_once(r):
    """However often it is sent, a transaction is saved once, on its own ledger, in the two minutes before its expiry."""
    ids, memos = collections.Counter(), collections.Counter()
    for ledger, block in r.blocks():
        for tx in block.txs:
            ids[tx["id"]] += 1
            memos[tx["memo"]] += 1
            signed = r.signed.get(tx["id"], {"ledger": ledger, "flaw": None})
            r.expect(ids[tx["id"]] == 1, f"{tx['id']} is saved twice")
            r.expect(0 <= expiry_of(tx["id"]) - block.time <= wire.LIFETIME_MS, f"{tx['id']} is saved outside its two minutes")
            r.expect(signed["ledger"] == ledger and not signed["flaw"], f"{tx['id']} is saved though it is {signed['flaw'] or 'of another ledger'}")
    for line in r.commands("pay"):
        r.expect(memos[line["memo"]] <= 1, f"harbor {line['line']} paid twice")


@check
def statuses(r):
    """A final status is true. "expired" is of a transaction in no block, and comes only after a later block."""
    told = [(l, l["request"]["id"], l["answer"]["status"]) for l in r.answers("GetTransaction")]
    told += [(l, tx_id, "expired") for l in r.answers("Submit") for tx_id in l["answer"]["expired"]]
    told += [(l, l["out"]["id"], l["out"]["status"]) for l in r.commands("tx show") + r.commands("pay") if "status" in l["out"]]
    for line, tx_id, status in told:
        if status in (*FINAL, "undone", "void"):
            truth = r.outcome(line["ledger"], tx_id) or "expired"
            by_vote = r.ends.get(line["ledger"], {"by": "closings"})["by"] != "closings"
            r.expect(status != "expired" if tx_id in r.undone else by_vote and truth == "expired" if status == "void" else
                     status == truth and (status != "expired" or line["at"] > min(expiry_of(tx_id), r.retired.get(line["ledger"], 1 << 60))),
                     f"node {line.get('node', 'of harbor')} called {tx_id} {status} at {line['at']}, and it is {truth}")


@check
def safe_to_repeat(r):
    """A payment or a transfer that the command line calls refused or expired, with no word of doubt, is in no block."""
    paid = {tx["memo"] for _, block in r.blocks() for tx, result in zip(block.txs, block.results) if not result["failure"]}
    for line in r.commands("pay"):
        if (error := line["out"].get("error", "no end")) != "no end" and "no outcome yet" not in error and "was saved" not in error:
            r.expect(line["memo"] not in paid, f"harbor {line['line']} paid, and said {error}")
    for line in r.commands("transfer show"):
        if "no transfer has left" in line["out"].get("error", ""):
            r.expect(r.outcome(line["ledger"], line["line"].split()[2]) != "succeeded", f"harbor {line['line']} denied a transfer")


@check
def no_going_back(r):
    """A node that kept its disk, and calls itself current, does not forget a final status that it gave."""
    first = {}
    for line in r.answers("Submit"):
        for tx_id in line["answer"]["expired"] + [x["result"]["id"] for g in line["answer"]["receipts"] for x in g["results"]]:
            first.setdefault((line["node"], tx_id), line["at"])
    for line in r.answers("GetTransaction"):
        key = line["node"], line["request"]["id"]
        if line["answer"]["status"] in FINAL:
            first[key] = min(first.get(key, line["at"]), line["at"])
        if first.get(key, 1 << 60) < line["began"] and not r.given_up[line["ledger"]] and not r.disturbed(key[0], line["ledger"], first[key], line["at"], LOSSES) and line["at"] < expiry_of(key[1]) + 100_000:
            r.expect(line["answer"]["status"] in FINAL, f"node {key[0]} went back to {line['answer']['status']} on {key[1]} at {line['at']}")


@check
def refusals(r):
    """Each transaction of a request is accepted or refused, and by the right code."""
    for line in r.answers("Submit"):
        answer, ledger, who = line["answer"], line["ledger"], f"node {line['node']} at {line['at']}"
        refused = {x["index"]: x["code"] for x in answer["refusals"]}
        details = {x["index"]: x.get("detail", "") for x in answer["refusals"]}
        r.expect(answer["accepted"] == [x for i, x in enumerate(line["ids"]) if i not in refused], f"{who} lost count of a request")
        for index, tx_id in enumerate(line["ids"]):
            code, signed = refused.get(index), r.signed[tx_id]
            if signed["flaw"]:
                r.expect(code in (signed["flaw"], "catching_up", "pool_full", "halted", "fee_too_low"), f"{who} answered {code} to a transaction that is {signed['flaw']}")
            elif code == "expired":
                r.expect(line["at"] + r.settings["block_interval_ms"] >= expiry_of(tx_id), f"{who} refused {tx_id} as expired before its time")
            elif code == "after_failed":
                r.expect(r.outcome(ledger, tx_id) != "succeeded", f"{who} refused {tx_id} as after_failed, and it succeeded")
            elif code == "halted" and line["at"] > r.retired.get(ledger, 1 << 60):
                pass
            elif code == "halted" and "queued for its predecessor" in details[index]:
                # docs/transfers.md: a successor first takes its queue, and saves nothing until it has.
                first = r.chains[ledger][0].time
                r.expect(r.line[ledger] != ledger and not any(b.results for b in r.chains[ledger][:int(answer["height"])])
                         and (line["began"] < first + STALL_MS or any(f["at"] <= line["at"] and first <= f["until"] for f in r.faults)),
                         f"{who} said that ledger {ledger} still waited for its predecessor's queue")
            elif code == "halted":
                earliest = r.chains[ledger][max(0, min(r.height_at(ledger, line["began"] - STALE_MS), int(answer["height"]) - 1) - 1)].p
                r.expect(r.provider_time(earliest) + r.settings["trust_period_ms"] < line["at"] + 2 * r.settings["block_interval_ms"],
                         f"{who} called ledger {ledger} halted within its lease")
            elif signed["payer"] == signed["sender"]:
                r.expect(code, f"{who} took {tx_id}, which names its sender as its payer")
            elif code == "not_authorized":
                r.expect(signed["managed"], f"{who} refused {tx_id}, of a plain key, as {code}")
            elif code in ("fee_too_low", "unknown_sender"):
                height = int(answer["height"])
                least = min(r.balance_as_shown(ledger, signed["payer"] or signed["sender"], h) for h in range(min(height, r.height_at(ledger, line["began"])) - 8, height + 2))
                r.expect(least < 50, f"{who} refused {tx_id} as {code}, though its sender had {least}")
            else:
                r.expect(code in (None, "catching_up", "pool_full", "expires_too_soon"), f"{who} refused the sound {tx_id} as {code}")


@check
def outcomes(r):
    """Runs the load's transactions, previews and queries of keys on a model. Each must come out as there, and move exactly the model's funds."""
    asked = collections.defaultdict(list)
    for line in r.answers("Simulate") + r.answers("Query"):
        asked[line["ledger"], int(line["answer"]["height"])].append(line)
    # A node judges a transaction at some height between the one before the request and the one in its answer.
    doubted, justified = {}, set()
    for line in r.answers("Submit"):
        for index in (x["index"] for x in line["answer"]["refusals"] if x["code"] == "not_authorized"):
            key, height = (line["at"], line["ids"][index]), int(line["answer"]["height"])
            while block := r.block(line["ledger"], height):
                doubted[key] = line
                asked[line["ledger"], height].append({"what": "refusal", "key": key})
                height = height - 1 if block.time > line["began"] - 2000 else 0

    def difference(line, signed, verdict, result):
        refusal, failure, moves = verdict
        if refusal:
            return f"is taken, and should be refused as {refusal}"
        if failure != result["failure"] and not (failure == ANY and result["failure"]):
            return f"gives {result['failure'] or 'success'}, and should give {failure or 'success'}"
        if failure and not all(e["kind"] in ("fee", "burn") or e == MEMO_MARK for e in result["events"]):
            return "fails, and changes more than its fee"
        moved = movements(line, result["events"])
        if signed["operations"][0][0] != "claim" and any(moved[k] != n for k, n in moves.items() if k[1] != "pool"):
            return "moves the wrong funds"

    def fee_in(result):
        return sum(int(e["amount"]) for e in result["events"] if e["kind"] == "fee")

    def look(model, line, block, fees):
        if line["what"] == "refusal":
            if any((model.run(r.signed[line["key"][1]], time, max(fees), "")[0], model.undo())[0] for time in (block.time, line["key"][0])):
                justified.add(line["key"])
            return
        answer, who = line["answer"], f"node {line['node']} at height {block.height} of ledger {line['ledger']}"
        if line["what"] == "Simulate":
            signed, result, faults = {**r.signed[line["id"]], "after": None}, answer.get("result"), []
            if answer["refusal"] not in ("", "not_authorized", "fee_too_low", "unknown_sender") or signed["sender"] in r.ready["rich"]:
                return
            for time in (line["began"], line["at"]):
                if answer["refusal"]:
                    faults.append(not model.run(signed, max(time, block.time + 1), max(fees), "")[0] and f"is refused as {answer['refusal']}")
                else:
                    faults.append(difference(model.line, signed, model.run(signed, max(time, block.time + 1), fee_in(result), result["failure"]), result)
                                  or int(answer["fee"]) != fee_in(result) and "has a wrong fee")
                model.undo()
            return r.expect(not all(faults), f"{who}: the preview of {line['id']} {faults[0]}")
        name, ask, got = line["request"]["name"], json.loads(line["request"]["request_json"]), json.loads(answer["answer_json"] or "null")
        if name == "harbor-account":
            got = (got["threshold"], got.get("keys", []), {s["key"]: {b["asset"]: b["amount"] for b in s["budgets"]} for s in got["sessions"]},
                   {p["number"]: p["approvals"] for p in got["proposals"]})
            want = (*model.keychain(ask["account"]), {k: s["budgets"] for k, s in model.live("sessions", ask["account"], block.time).items()},
                    {n: p["approvals"] for n, p in model.live("proposals", ask["account"], block.time).items()})
        elif name == "harbor-credit":
            want = model.get("credit", ask["account"])
        elif name == "harbor-frozen":
            got, want = {*got["frozen"], *[""] * got["paused"]}, model.frozen(USD)
        elif name == "harbor-currency" and model.line == USD:
            got, want = (got["supply"], got["abroad"], got["issue"]["cap"]), (model.state["supply"], model.get("funds", USD, ABROAD), model.cap)
        else:
            return
        r.expect(got == want, f"{who}: {name} {ask} gave {got}, and not {want}")

    for line in range(4):
        model, fees = Model(line, r.ready["issuer"], r.ready["cap"], 3 * FIRST_FUNDS[line]), {2, *[3] * any("--fee 3" in v["line"] for v in r.of["vote"])}
        for ledger, block in r.blocks_of(line):
            for result in block.results + [block.own]:
                if (signed := r.signed.get(result["id"])) and signed["sender"] not in r.ready["rich"]:
                    where = f"{signed['operations'][0][0]} {result['id']} in block {block.height} of ledger {ledger}"
                    r.expect(not signed["after"] or ("done", signed["after"]) in model.state, f"{where} is saved before its predecessor")
                    fault = difference(line, signed, model.run(signed, block.time, fee_in(result), result["failure"]), result)
                    r.expect(not fault, f"{where} {fault}")
                    r.tally[result["failure"] or signed["operations"][0][0]] += 1
                model.hear(result)
            for question in asked[ledger, block.height]:
                look(model, question, block, fees)
    for key, line in doubted.items():
        r.expect(key in justified, f"node {line['node']} refused {key[1]} as not_authorized at {key[0]}, and its keys were good")


@check
def reads(r):
    """Every answer is what the events give at its height, and is no older than was asked for."""
    supplies = collections.defaultdict(set)
    for line in r.answers("Query"):
        answer, ledger, name = line["answer"], line["ledger"], line["request"]["name"]
        height, ask, got = int(answer["height"]), json.loads(line["request"]["request_json"]), json.loads(answer["answer_json"] or "null")
        if r.past_the_end(ledger, height):
            continue
        who, account = f"node {line['node']}, {name} {ask} at height {height} of ledger {ledger}", ask.get("account")
        r.expect(height >= line["request"].get("min_height", 0) and (not height or int(answer["time_ms"]) == r.block(ledger, height).time), f"{who}: a wrong height or time")
        own, place = r.line[ledger], r.offset[ledger] + height
        if name == "balance":
            want = r.balance(ledger, ledger, account, height)
        elif name == "harbor-assets":
            got = {x["asset"]: x["amount"] for x in got["holdings"] or [] if x["asset"] != own}
            want = {a: n for a in range(4) if a != own and (n := r.balance(ledger, a, account, height))}
        elif name == "stake":
            got = {d["validator"]: d["amount"] for d in got["delegations"] or [] if d["amount"]}
            want = {f"v{v}": n for v in range(r.ready["validators"]) if (n := r.bonds.get((account, f"v{v}"), height))}
        elif name == "item":
            got, want = (got["owner"], got.get("price", 0)) if got else ("", 0), r.items.get(ask["item"], place, ("", 0))
        elif name == "loan":
            got, want = (got["deposit"], got["debt"]), tuple(r.loans.get((account, k), place) for k in ("deposit", "debt"))
        elif name == "supply":
            supplies[own].add(got + r.funds.get((own, own, ""), place))
            got, want = len(supplies[own]), 1
        else:
            continue
        r.expect(got == want, f"{who}: {got}, and not {want}")
    for line in r.commands("balance"):
        if "balance" in (out := line["out"]) and not r.past_the_end(line["ledger"], out["height"]):
            r.expect(out["balance"] == r.balance(line["ledger"], line["ledger"], out["account"], out["height"]), f"harbor {line['line']} gave {out}")


@check
def profile_never_goes_back(r):
    """The command line gives no answer that is older than a receipt or an answer that the same home had before."""
    lines = [l for l in r.commands("pay") + r.commands("balance") + r.commands("stake show") if "height" in l["out"] and "ledger" in l]
    for line in lines:
        if not line["line"].startswith("pay"):
            seen = max((l["out"]["height"] for l in lines if l["ledger"] == line["ledger"] and l["at"] < line["began"]), default=0)
            r.expect(line["out"]["height"] >= min(seen, len(r.chains[line["ledger"]])), f"harbor {line['line']} answered from {line['out']['height']} after {seen}")


@check
def fresh(r):
    """No node answers a query from a state that some client had, seconds before, seen overtaken."""
    worst = 0
    for line in r.answers("Query") + r.answers("Simulate"):
        age = line["began"] - r.overtaken[line["ledger"], int(line["answer"]["height"]) + 3]
        worst = max(worst, age)
        r.expect(age <= STALE_MS, f"node {line['node']} of ledger {line['ledger']} answered at {line['at']} from block {line['answer']['height']}, and a block four above it was seen {age} ms before")
    r.remarks.append(f"the stalest answer was of a block that had been overtaken by four {worst} ms before the request")


@check
def updates(r):
    """Packets lead on through the provider's log with no gap, P never falls, and each set is the provider's after block P."""
    def log_of(end):
        return int(end["length"]), end["hash"]
    for block in r.chains[0][1:]:
        r.expect(log_of(block.header["log"])[0] - log_of(r.block(0, block.height - 1).header["log"])[0] in (0, 1), f"provider block {block.height} made several updates")
    for ledger in (l for l in r.chains if l):
        place, newest, proven = log_of(r.genesis[ledger]["updates"]), 0, set()
        for b in r.chains[ledger]:
            where, fresh_heights = f"block {b.height} of ledger {ledger}", [b.p]
            packets = [d["packet"] for d in b.deliveries if "packet" in d]
            # What arrived in this block, and no packet so far accounts for. An event does not say which decree it is of.
            arrived = {wire.transfer_start(e) for e in b.own["events"] if e["kind"] in ("asset:arrived", "asset:returned")}
            decreed = len(packets) == 1 and any(e["kind"] in DECREES for e in b.own["events"])
            for packet in packets:
                ends, height = [log_of(packet["after"])], packet["header"]["height"]
                for entry in (packet["entries"] or [])[:log_of(packet["header"]["log"])[0] - ends[0][0]]:
                    ends.append(wire.log_append(ends[-1], wire.unhex(entry)))
                # docs/cross-chain.md, rule 1: the newest header may come again, if it proves new transfers within the lease.
                proof, leased = (height, *(packet["entries"] or [])[len(ends) - 1:]), b.time <= r.provider_time(b.p) + r.settings["trust_period_ms"]
                brought = {transfer for transfer in arrived if any(transfer in wire.unhex(entry) for entry in proof[1:])}
                arrived -= brought
                again = height == newest and ends[-1] == place and len(proof) > 1 and proof not in proven and leased and (brought or decreed)
                if leased:  # A hand-over takes no transfers.
                    proven.add(proof)
                r.expect(place in ends and ends[-1] == log_of(packet["header"]["log"]) and (height > newest or again), f"{where} took a packet that skips or repeats")
                place, newest = ends[-1], height
                fresh_heights += [height] * (b.time - wire.millis(packet["header"]["time"]) <= r.settings["trust_period_ms"])
            r.expect(b.next_p == max(fresh_heights), f"{where} moved P from {b.p} to {b.next_p}, on fresh packets of {fresh_heights[1:]}")
            want = r.block(0, b.p).header["next_signers"] if b.p else wire.set_hash(r.genesis[0]["validators"])
            r.expect(b.header["signers"] == want, f"{where} is not signed by the set after provider block {b.p}")


@check
def lease(r):
    """Past its lease a consumer makes only hand-overs: a packet and no transaction."""
    late = 0
    for ledger, b in r.blocks():
        if ledger:
            past = b.time > r.provider_time(b.p) + r.settings["trust_period_ms"]
            late += past
            r.expect(not past or not b.results and any("packet" in d for d in b.deliveries), f"block {b.height} of ledger {ledger} is past the lease")
    r.remarks.append(f"{late} hand-overs ended a halt")


@check
def power(r):
    """The provider's set is the validators with the most stake, by the events, and no banned one."""
    holders = collections.defaultdict(list)
    for holder, validator in r.bonds.heights:
        holders[validator].append(holder)
    banned = {e["subject"]: block.height for block, e in r.provider_events("ban")}
    # The genesis does not name those on standby, so their own stake is what their first seat shows.
    unseen = {}
    for b in r.chains[0]:
        stake = {v: sum(r.bonds.get((h, v), b.p) for h in hs) for v, hs in holders.items()}
        seated = {m["name"]: int(m["power"]) for m in r.sets[b.header["signers"]]}
        for name, amount in seated.items():
            if all(m["name"] != name for m in r.genesis[0]["validators"]):
                unseen.setdefault(name, amount - stake.get(name, 0))
        stake = {v: stake.get(v, 0) + unseen.get(v, 0) for v in {*stake, *unseen} if banned.get(v, 1 << 60) > b.p}
        r.expect(all(stake.get(v) == n for v, n in seated.items()) and all(n <= min(seated.values()) for v, n in stake.items() if v not in seated),
                 f"the set after provider block {b.p} is {seated}, and the stake {stake}")


@check
def release(r):
    """Maturity waits in time and blocks, the horizon waits for the period and all consumers, and a payout for the horizon."""
    interval, acknowledged = r.settings["block_interval_ms"], {ledger: int(r.genesis[ledger]["provider_height"]) for ledger in r.chains if ledger}
    for ledger in acknowledged:
        signers = [b.p for b in r.chains[ledger]]
        for b in r.chains[ledger]:
            if b.matured > acknowledged[ledger]:
                since = r.chains[ledger][min(bisect.bisect_left(signers, b.matured), len(signers) - 1)]
                r.expect(b.time - since.time >= r.settings["maturity_period_ms"] and b.height - since.height >= min(600, r.settings["maturity_period_ms"] // interval),
                         f"block {b.height} of ledger {ledger} acknowledged {b.matured} early")
    exits = collections.defaultdict(dict)
    for b in r.chains[0]:
        for packet in (d["packet"]["header"] for d in b.deliveries if "packet" in d):
            acknowledged[packet["ledger_id"]] = max(acknowledged[packet["ledger_id"]], packet["matured_through"])
        for ledger in r.retired:
            if b.time > r.retired[ledger] and any(e["kind"] == "retired" and e["subject"] == r.genesis[ledger]["name"] for _, e in b.events):
                acknowledged[ledger] = 1 << 60
        if b.matured:
            r.expect(b.matured <= min(acknowledged.values()) and b.time - r.provider_time(b.matured) >= r.settings["unbonding_period_ms"]
                     and b.height - b.matured >= r.settings["unbonding_period_ms"] // interval, f"provider block {b.height} moved the horizon to {b.matured} early")
        for _, e in b.events:
            amount, (validator, _, left) = int(e["amount"]), e["subject"].partition("/")
            if e["kind"] in ("undelegate", "charged_exit"):
                mine, left = exits[e["from"], validator], int(left or b.height)
                mine[left] = mine.get(left, 0) + (amount if e["kind"] == "undelegate" else -amount)
            elif e["kind"] == "payout":
                mine = exits[e["to"], validator]
                left = next((h for h in sorted(mine) if mine[h]), None)
                r.expect(left is not None and left <= b.matured and mine.pop(left) == amount, f"provider block {b.height} paid {amount} to {e['to']} early, or a wrong sum")
        late = [h for mine in exits.values() for h, n in mine.items() if n and h < b.matured] if b is r.chains[0][-1] else []
        r.expect(not late, f"withdrawals of blocks {late} are below the horizon and unpaid")


@check
def withdrawal_times(r):
    """No withdrawal is paid before the "earliest" that stake show gave."""
    horizons = [b.matured for b in r.chains[0]]
    for line in r.commands("stake show"):
        for w in line["out"].get("withdrawals") or []:
            place = bisect.bisect_left(horizons, w["height"])
            if place < len(horizons) and w.get("earliest"):
                r.expect(r.chains[0][place].time + r.settings["block_interval_ms"] >= wire.millis(w["earliest"]) - r.settings["clock_allowance_ms"],
                         f"the withdrawal of block {w['height']} was paid before {w['earliest']}")


@check
def penalties(r):
    """The offender alone is punished: one ban, one slash five blocks on, each holder on its peak. No restart or lost disk makes an offender."""
    guilty, absent = {g["validator"] for g in r.of["guilty"]}, {e["subject"] for _, e in r.provider_events("downtime")}
    punished = {e["subject"] for _, e in r.provider_events("ban", "jail", "slash")} - absent
    punished |= {e["subject"] for _, e in r.provider_events("double_sign")}
    r.expect(punished <= guilty, f"the honest {punished - guilty} were punished")
    for name in {o["validator"] for o in r.of["offence"]} - absent:
        def own(*kinds):
            return [(b.height, e) for b, e in r.provider_events(*kinds) if e["subject"].split("/")[0] == name]
        proofs, bans, slashes = own("offence_proven"), own("ban"), own("slash")
        proven = [int(e["subject"].split("/")[2]) for _, e in proofs]
        r.expect(len(bans) == len(slashes) == 1 and proofs and bans[0][0] == proofs[0][0] == slashes[0][0] - 5, f"{name}: bans {bans}, slashes {slashes}")
        r.expect(len(set(proven)) == len(proven) and set(proven) <= {o["provider_height"] for o in r.of["offence"]}, f"{name} is proven at {proven}")
        peaks = {holder: max(r.bonds.get((holder, v), p) for p in proven or [0]) for holder, v in list(r.bonds.heights) if v == name}
        fraction, charges = r.settings["double_sign_slash_ppm"], collections.Counter()
        for _, e in own("charge"):
            charges[e["from"]] += int(e["amount"])
        total = sum(int(e["amount"]) for _, e in own("slash", "slash_raised"))
        r.expect(total == sum(peaks.values()) * fraction // 10 ** 6 == sum(charges.values()), f"{name} lost {total} on peaks of {sum(peaks.values())}")
        for holder in {*peaks, *charges}:
            r.expect(abs(charges[holder] - peaks.get(holder, 0) * fraction / 10 ** 6) < len(own("sweep")), f"{holder} paid {charges[holder]} on a peak of {peaks.get(holder)}")


@check
def downtime(r):
    """A validator is punished for downtime only after a whole window with under 5% attendance, and always after one with none."""
    window, least = r.settings["downtime_window"], collections.defaultdict(lambda: 1 << 60)
    for blocks in r.chains.values():
        marks = collections.defaultdict(list)
        blocks = [b for b in blocks if b.line.get("attendance") or b.height == 1]
        for parent, block in zip(blocks, blocks[1:]):
            present = wire.seats(block.line["attendance"])
            for seat, member in enumerate(r.sets[parent.header["signers"]]):
                marks[member["name"]].append(seat in present)
        for name, own in marks.items():
            least[name] = min([least[name], *(sum(own[i:i + window]) for i in range(len(own) - window + 1))])
    reported = {e["subject"] for _, e in r.provider_events("downtime")}
    for name in least.keys() - {g["validator"] for g in r.of["guilty"]}:
        if least[name] <= window or name in reported:
            r.expect(20 * least[name] < window if name in reported else least[name] > 0,
                     f"{name} attended {least[name]} of its worst {window} blocks, and was {'' if name in reported else 'not '}reported")
    for name in reported - {g["validator"] for g in r.of["guilty"]}:
        proven = [int(e["subject"].split("/")[2]) for _, e in r.provider_events("offence_proven") if e["subject"].startswith(name + "/")]
        peaks = sum(max(r.bonds.get(key, p) for p in proven) for key in list(r.bonds.heights) if key[1] == name)
        total = sum(int(e["amount"]) for _, e in r.provider_events("slash", "slash_raised") if e["subject"] == name)
        r.expect(total == peaks * r.settings["downtime_slash_ppm"] // 10 ** 6, f"{name} lost {total} for downtime, on peaks of {peaks}")


@check
def transfers(r):
    """Each transfer ends once, as it was sent and in order, and transfer show never says otherwise."""
    sent, ended, last, by_id = {}, {}, {}, {}
    moves = [(r.line[ledger], block, tx_id, e, *map(int, e["subject"].split(":")[:4])) for ledger, block in r.blocks() for tx_id, e in block.events
             if e["kind"] in ("asset:sent", "asset:arrived", "asset:returned")]
    for ledger, block, tx_id, e, origin, number, destination, asset in moves:
        if e["kind"] == "asset:sent":
            r.expect((origin, number) not in sent and origin == ledger, f"transfer {origin}:{number} left twice")
            sent[origin, number], by_id[tx_id] = (block, e, destination, asset), (origin, number)
    for ledger, block, _, e, origin, number, destination, asset in moves:
        if e["kind"] != "asset:sent":
            name, arrived = f"transfer {origin}:{number}", e["kind"] == "asset:arrived"
            _, as_sent, *route = sent.get((origin, number), (None, None))
            r.expect((origin, number) not in ended, f"{name} ended twice")
            r.expect(as_sent and route == [destination, asset] and e["amount"] == as_sent["amount"] and ledger == (r.line.get(destination) if arrived else origin)
                     and {e["from"], e["to"]} == {as_sent["from"], as_sent["to"]}, f"{name} did not end as it was sent")
            r.expect(not arrived or number > last.get((origin, ledger), 0), f"{name} arrived out of order")
            r.expect(arrived or destination not in r.chains or block.time > r.retired.get(r.line[destination], 1 << 60) or asset == USD
                     or as_sent and (as_sent["to"] in KEYLESS or wire.is_shared(as_sent["to"])), f"{name} came back for no cause: {e['subject']}")
            ended[origin, number] = "delivered" if arrived else "returned"
            last[origin, ledger] = number if arrived else last.get((origin, ledger), 0)
    for key, (block, *_) in sent.items():
        r.expect(key in ended or block.time > r.end["at"] - 15000 or r.of["takeovers"][0]["missing"], f"transfer {key} never ended")
    for line in r.commands("transfer show"):
        if line["out"].get("status") in ("delivered", "returned"):
            r.expect(ended.get(by_id.get(line["out"]["id"])) == line["out"]["status"], f"harbor {line['line']} said {line['out']['status']}")
    for (ledger, asset, account), values in r.funds.values.items():
        if asset != ledger and account != ABROAD:
            r.expect(min(values) >= 0, f"{account} had a debt of asset {asset} on ledger {ledger}")


@check
def fees(r):
    """Fees reach the provider's pool, no more is shared out than came, and only claims leave it."""
    for asset in set(range(4)) - set(r.of["takeovers"][0]["missing"]):
        def total(ledger, kind, before=1 << 60, **match):
            return sum(int(e["amount"]) for _, b in r.blocks_of(ledger) if b.time < before for _, e in b.events
                       if e["kind"] == kind and all(e[k] == v for k, v in match.items()))
        paid, shared, claimed = total(asset, "fee"), total(0, "fees_shared", subject=str(asset)), total(0, "claim", subject=str(asset))
        held = r.funds.get((0, asset, FEE_POOL))
        r.expect(claimed <= shared <= held + claimed <= paid, f"asset {asset}: {paid} paid, {shared} shared, {claimed} claimed, {held} in the pool")
        r.expect(held + claimed >= total(asset, "fee", r.healed["at"]) or r.end["at"] - r.healed["at"] < 25000, f"fees of ledger {asset} did not reach the provider")


@check
def events(r):
    """Readers that resume from their cursors, on any node, get each of their account's events exactly once."""
    def compare(who, blocks, account, got):
        want = [(ledger, b.height, index, e["kind"], int(e["amount"])) for ledger, b in blocks for index, (_, e) in enumerate(b.events, 1) if account in (e["from"], e["to"])]
        got = [x for x in got if not r.past_the_end(*x[:2])]
        for one, other in zip(got, want):
            r.expect(one == other, f"{who} got {one} in place of {other}")
            if one != other:
                return []
        r.expect(len(got) == len(want) or len(got) < len(want) and r.block(*want[len(got)][:2]).time > r.last_read - 15000, f"{who} got {len(got)} events of {len(want)}")
        return want
    for ledger in r.chains:
        if lines := [l for l in r.of["events"] if l["ledger"] == ledger]:
            compare(f"the stream of ledger {ledger}", [(ledger, b) for b in r.chains[ledger]], lines[0]["account"],
                    [(ledger, int(x["cursor"]["height"]), x["cursor"]["index"], x["event"]["kind"], int(x["event"]["amount"])) for l in lines for x in l["events"]])
        if notes := [l for l in r.of["event_line"] if l["ledger"] == ledger and (l["line"]["kind"] != "reader:progress" or "deposit" in l["line"])]:
            account, lines = notes[0]["account"], [l["line"] for l in notes]
            want = compare(f"harbor events of ledger {ledger}", r.blocks_of(ledger), account,
                           [(int(x["cursor"].split("@")[1]), x["height"], int(x["cursor"].split("@")[0].split(":")[1]), x["kind"], x.get("amount", 0)) for x in lines])
            credited = sum(x["deposit"]["amount"] for x in lines if x.get("deposit", {}).get("to") == account)
            inflows = sum(x["amount"] for x in lines if x["kind"] in ("transfer", "asset:moved") and x["to"] == account != x.get("from"))
            own = sum(x["amount"] for x in lines if x["kind"] in ("transfer", "asset:moved") and x["to"] == account == x.get("from"))
            r.expect(credited in (inflows, inflows + own), f"the deposits of ledger {ledger} add up to {credited}, and its inflows to {inflows}")
            for run in (l for l in r.of["events_ended"] if l["ledger"] == ledger and not l["follows"] and l["code"] == 0):
                had = sum(l["at"] <= run["at"] for l in notes)
                r.expect(had >= len(want) or r.overtaken[want[had][0], want[had][1] - 1] > run["began"], lambda: f"harbor events ended well at {run['at']} without {want[had]}")
    for line in r.of["events_ended"]:
        r.expect(not line["follows"] or line["code"] < 0 or line.get("advised") and r.undone, f"harbor events --follow gave up on ledger {line['ledger']} at {line['at']}")


@check
def standing(r):
    """Each proof of standing passes the manual's steps, and no client had heard of a later block when its nonce was drawn."""
    for line in r.answers("GetStanding"):
        height = int(line["answer"]["block"]["header"]["height"])
        if not r.past_the_end(line["ledger"], height):
            state, who = wire.standing(line["request"]["nonce"], line["answer"], r.sets), f"node {line['node']}'s standing of ledger {line['ledger']} at {line['at']}"
            r.expect(state or line["answer"]["block"]["header"]["next_signers"] not in r.sets, f"{who} proves nothing")
            r.expect(r.overtaken[line["ledger"], height - (state == "running")] >= line["began"], f"{who} is {state} at {height}, which was out of date")
            r.tally[f"standing {state}" + " by whereabouts" * bool(line["answer"]["whereabouts"])] += 1


@check
def turns(r):
    """Only a consumer makes quick blocks. They take no packet, change no set, and have the leader of their turn."""
    for ledger, blocks in r.chains.items():
        turn = []
        for b in blocks[1:]:
            turn = [] if b.line.get("attendance") else turn + [b]
            if turn:
                r.expect(ledger and not b.deliveries and not b.own["events"] and (b.header["signers"], b.p) == (b.header["next_signers"], b.next_p)
                         and b.header["leader"] == turn[0].header["leader"] and len(turn) <= 100, f"block {b.height} of ledger {ledger} is no sound quick block")


@check
def issued(r):
    """The issued currency arrives only where it is allowed and not frozen, and in the end every ledger knows the issuer's freezes."""
    allowed, bans, left = Timeline(), {}, {}
    for block, e in ((b, e) for _, b in r.blocks_of(USD) for _, e in b.events if e["kind"] in ("asset:allowed", "asset:forbidden")):
        allowed.set(int(e["subject"].split(":")[1]), block.time, e["kind"] == "asset:allowed")
    for _, block in r.blocks():
        left.update({tuple(e["subject"].split(":")[:2]): block.time for _, e in block.events if e["kind"] == "asset:sent"})
    for line in range(4):
        bans[line] = set()
        for ledger, block in r.blocks_of(line):
            for _, e in block.events:
                if e["kind"] in ("asset:frozen", "asset:paused"):
                    bans[line].add(e["to"])
                elif e["kind"] in ("asset:unfrozen", "asset:resumed"):
                    bans[line].discard(e["to"])
                elif e["kind"] == "asset:arrived" and (parts := e["subject"].split(":"))[3] == str(USD) and e["to"] != FEE_POOL:
                    # The issuer's word keeps its order with its own ledger's transfers. It may trail those of others by an outage.
                    since = left.get(tuple(parts[:2]), 0) - (1 if parts[0] == str(USD) else 90_000)
                    where = f"transfer {e['subject']} arrived in block {block.height} of ledger {ledger}"
                    r.expect(not bans[line] & {"", e["from"], e["to"]}, f"{where} despite a freeze")
                    r.expect(line == USD or any(allowed.get(line, t) for t in [since, *allowed.heights[line]] if since <= t <= block.time), f"{where}, which is not allowed")
    last = max([b.time for _, b in r.blocks_of(USD) if b.results])
    for line in {0, *(l for l, values in allowed.values.items() if any(values))} if last < r.end["at"] - 15000 and not r.of["takeovers"][0]["missing"] else []:
        r.expect(bans[line] == bans[USD], f"in the end ledger {line} and the issuer differ on the freezes of {bans[line] ^ bans[USD]}")


@check
def openings(r):
    """A shared account is opened on another ledger only with the keys that it has at home."""
    changes = [(block.time, r.line[ledger], r.signed[x["id"]]) for ledger, block in r.blocks() for x in block.results if x["id"] in r.signed and not x["failure"]]
    at_home = {}
    for time, line, signed in sorted(changes, key=lambda change: change[0]):
        kind, a = signed["operations"][0]
        if kind == "harbor-create":
            at_home[wire.shared_address(line, signed["sender"], a)] = line, a["keys"]
        elif kind == "harbor-keys" and at_home.get(signed["sender"], [None])[0] == line:
            at_home[signed["sender"]] = line, a["keys"]
        elif kind == "harbor-open":
            r.expect(at_home[a["account"]][1] == a["keys"], f"{signed['id']} opened an account with keys that its home had removed")


@check
def ends(r):
    """A retired ledger gets an end, closings give up no block, the end never changes, and a successor takes over."""
    for ledger, end in r.ends.items():
        r.expect(end["height"] == len(r.chains[ledger]) and end["hash"] == r.chains[ledger][-1].hash, f"the end of ledger {ledger} is none of its blocks")
        r.expect(end["by"] != "closings" or not r.given_up[ledger], f"closings gave up saved blocks of ledger {ledger}")
        r.tally["end by " + end["by"]] += 1
    for line in r.answers("Query"):
        if line["request"]["name"] == "lineage" and (got := json.loads(line["answer"]["answer_json"] or "{}")).get("id") in r.ends:
            end = r.ends[got["id"]]
            r.expect(got.get("end") == (end if int(line["answer"]["height"]) >= end["provider_height"] else None), f"the end of ledger {got['id']} changed")
    for line in r.of["no_closings"][:1]:
        r.expect(False, f"with every node up for 15 s, ledger {line['ledger']} had no end")
    for line in r.ready["options"]["retire"]:
        r.expect(line not in r.of["takeovers"][0]["missing"], f"ledger {line} got no successor")


@check
def history(r):
    """An indexing follower that was killed again and again gives every line of an account."""
    for line in r.commands("history"):
        got = [(x["height"], x["kind"], x.get("amount", 0)) for x in line["out"].get("lines", [])[1:]]
        want = [(b.height, e["kind"], int(e["amount"])) for b in r.chains[line["ledger"]] for _, e in b.events if line["account"] in (e["from"], e["to"])]
        for height, x in {x["height"]: x for x in line["out"].get("lines", []) if "balance" in x}.items():
            r.expect(x["balance"] == r.balance(line["ledger"], line["ledger"], line["account"], height), f"harbor history gave a wrong balance at block {height}")
        # docs/api.md: on a ledger whose last blocks were given up, it gives all that was kept and then names the first of those.
        first_undone = f"block {len(r.chains[line['ledger']]) + 1} of "
        is_cut = r.given_up[line["ledger"]] and got == want and first_undone in (error := line["out"].get("error", "")) and "was undone" in error
        r.expect(is_cut or "error" not in line["out"] and got == want[:len(got)] and (len(got) == len(want) or r.block(line["ledger"], want[len(got)][0]).time > line["began"] - 3000),
                 f"harbor history gave {len(got)} lines of {len(want)} {line['out'].get('error', '')}")


@check
def batches(r):
    """A batch that is killed and run again pays no row twice, and every row once it says that it has finished."""
    paid = collections.defaultdict(collections.Counter)
    for _, block in r.blocks():
        for tx, result in zip(block.txs, block.results):
            paid[tx["memo"]].update((e["to"], int(e["amount"])) for e in result["events"] if e["kind"] == "transfer")
    again = {line["memo"] for line in r.of["batch_again"] if not line["error"] and line["at"] < r.end["at"]}
    for batch in r.of["batch"]:
        rows = collections.Counter(map(tuple, batch["rows"]))
        r.expect(paid[batch["memo"]] == rows if batch["memo"] in again or batch["finished"] and not r.given_up[1] else paid[batch["memo"]] <= rows, f"{batch['memo']} paid {paid[batch['memo']].total()} of its {rows.total()} rows")


@check
def progress(r):
    """A ledger does not stand still while a quorum of its set is untouched by faults, and the provider and relays work."""
    longest = 0
    for ledger, blocks in r.chains.items():
        for before, block in zip(blocks, blocks[1:]):
            members, stood = r.sets[block.header["signers"]], 0
            for moment in range(before.time, block.time, 250) if block.time > before.time + 1500 else []:
                def has_quorum(members, ledger):
                    well = sum(int(m["power"]) for m in members if not r.is_away(m["name"], ledger, moment - 1000, moment))
                    return 3 * well > 2 * sum(int(m["power"]) for m in members)
                halted = ledger and moment > r.provider_time(block.p) + r.settings["trust_period_ms"] - 1000
                excused = halted and (not has_quorum(members, 0) or any(f["kind"] == "relays" and f["at"] <= moment <= f["until"] for f in r.faults))
                stood = stood + 250 if has_quorum(members, ledger) and not excused else 0
                longest = max(longest, stood)
                if stood > STALL_MS:
                    break
            r.expect(stood <= STALL_MS, f"ledger {ledger} stood still after block {before.height} for {block.time - before.time} ms, over {STALL_MS} of them with a quorum")
    r.remarks.append(f"the longest wait for a block with an untouched quorum was {longest} ms")


@check
def accepted_is_saved(r):
    """What a current node accepted is saved, if that node did not restart, it had 12 turns free of cuts, and the sender had funds."""
    for line in r.answers("Submit"):
        ledger, node = line["ledger"], line["node"]
        for tx_id in line["answer"]["accepted"] if not line["answer"]["catching_up"] else []:
            signed, expiry = r.signed[tx_id], expiry_of(tx_id)
            first = r.saved.get((ledger, signed["after"]), [None])[0]
            if r.outcome(ledger, tx_id):
                r.expect(True, "")
            elif (first or not signed["after"]) and not signed["managed"] and not any(
                    node in f["nodes"] and "pause" not in f["kind"] and f["at"] <= expiry and line["began"] - 1000 <= f["until"] for f in r.faults):
                span = r.chains[ledger][max(0, r.height_at(ledger, line["began"]) - 3):r.height_at(ledger, expiry)]
                turns = [b for b in span if b.time > max(line["at"], first.time if first else 0) and b.line.get("attendance") and not r.disturbed(node, ledger, b.time - 1000, b.time)]
                senders = [signed["sender"]]
                while signed := r.signed.get(signed["after"]):
                    senders.append(signed["sender"])
                r.expect(len(turns) < 12 or any(r.balance(ledger, ledger, sender, b.height) < 1000 for b in span for sender in senders),
                         f"node {node} accepted {tx_id} at {line['at']}, and {len(turns)} turns of ledger {ledger} left it out")


@check
def serves(r):
    """Ten seconds after the last fault, no node goes on failing queries, previews or proofs of standing for 5 s."""
    failing = {}
    for line in sorted(r.of["Query"] + r.of["Simulate"] + r.of["GetStanding"], key=lambda line: line["at"]):
        ledger, blocks, key = line["ledger"], r.chains.get(line["ledger"]), (line["node"], line["ledger"], line["what"])
        if blocks and line["began"] > blocks[0].time + 10_000 and not any(f["at"] < line["at"] and line["began"] < f["until"] + 10_000 for f in r.faults):
            saved = r.saved.get((ledger, line.get("id")))
            is_saved = line["what"] == "Simulate" and saved and f"already saved, in block {saved[0].height};" in line["answer"].get("message", "")
            if is_saved or line["answer"].get("error") in (None, "invalid_argument") or line["what"] == "GetStanding" and ledger in r.ends or r.given_up[ledger]:
                failing.pop(key, None)
            else:
                failing.setdefault(key, []).append(line["at"])
            r.expect(len(failing.get(key, [])) < 3 or line["began"] - failing[key][0] < STALE_MS,
                     f"node {line['node']} of ledger {ledger} failed {line['what']} at {line['at']}: {line['answer'].get('message')}")


@check
def pruning(r):
    """A node that prunes, and has lost no files, still has the last four minutes."""
    for line in r.answers("GetStatus") if r.ready["options"]["prune"] else []:
        gone = r.block(line["ledger"], int(line["answer"]["first_height"]) - 1)
        if gone and not r.disturbed(line["node"], line["ledger"], gone.time - 60_000, line["at"], LOSSES):
            r.expect(gone.time < line["at"] - 240_000, f"node {line['node']} had pruned block {gone.height} of ledger {line['ledger']} at {line['at']}")


@check
def takes_part(r):
    """A node that keeps up with the blocks does not go on saying that it is catching up."""
    since = {}
    for line in sorted(r.answers("GetStatus") + r.answers("Submit"), key=lambda line: line["at"]):
        key, answer = (line["node"], line["ledger"]), line["answer"]
        is_current = answer["node"]["caught_up"] if "node" in answer else not answer["catching_up"]
        if is_current or line["at"] - int(answer["time_ms"]) > 2000:
            since.pop(key, None)
        else:
            since.setdefault(key, line["at"])
        r.expect(line["at"] - since.get(key, line["at"]) < 6000 or r.disturbed(*key, since[key], line["at"], ("power", "host", "crash", "hold", "pause", "mute", "deaf", "isolate", "partition", "loss", "follower-cut")),
                 f"node {key[0]} of ledger {key[1]} had the newest blocks from {since.get(key)} on, and for 6 s neither served nor signed")


@check
def every_outcome_comes(r):
    """With every node up, a transaction that is past its expiry has a final status."""
    for line in r.commands("tx show"):
        tx_id = line["line"].split()[2]
        if line.get("last_word") and expiry_of(tx_id) < line["began"] - 3000:
            r.expect(line["out"].get("status") in (*FINAL, "undone", "void"), f"{tx_id} of ledger {line['ledger']} is {line['out'].get('status') or line['out']} for good")


@check
def last_words(r):
    """Once all is well, old receipts verify, transfers have an outcome, validators report no problem, and the audit accuses nobody."""
    punished = {e["subject"] for _, e in r.provider_events("ban", "jail")}
    for line in (l for l in r.of["cli"] if l.get("last_word") and not l["line"].startswith("tx show")):
        if "never left" in line["out"].get("error", "") or line["line"].startswith("transfer show") and "is void" in line["out"].get("error", ""):
            r.expect(line["line"].split()[2] in r.undone, f"harbor {line['line']} denied a transfer")
        elif "undone" in line["out"].get("error", "") and r.undone:
            pass
        elif "machine" not in line or f"v{r.ready['machines'][line['machine']]}" not in punished:
            r.expect("error" not in line["out"] and (line["out"].get("status") != "in_flight" or r.of["takeovers"][0]["missing"]),
                     f"harbor {line['line']} {line.get('machine', '')} gave {line['out'].get('error') or line['out']}")
    for line in r.of["audit"]:
        r.expect("error" not in line["out"], f"the audit said {line['out'].get('error')}")


@check
def recovery(r):
    """Once the faults end, every node catches up, signs and holds every block, and none has crashed by itself."""
    settled = r.of["settled"][0]
    r.expect(not settled["left"] + settled["exited"], f"45 s after the last fault, these were not back at work: {settled['exited']} {settled['left'][:3]}")
    for copy in r.of["copy"]:
        r.expect(copy["first"] + len(copy["hashes"]) > len(r.chains[copy["ledger"]]) - 2 * (copy["ledger"] not in r.ends),
                 f"node {copy['node']} holds {len(copy['hashes'])} blocks from {copy['first']} on, of {len(r.chains[copy['ledger']])} of ledger {copy['ledger']}")
    for log in r.of["log"]:
        r.expect(not log["alarms"], f"{log['name']} logged {log['alarms'][:1]}")


@check
def shifts(r):
    """A validator signs nothing while its signer is dead. Its standby signs within 5 s of a lone fault of its first host."""
    machines, hosts = r.ready["machines"], r.ready["hosts"]
    for f in r.faults:
        struck = [f["target"]] if f["kind"] in ("isolate", "mute", "deaf", "signer-cut") and "target" in f else f["nodes"]
        if len(struck) != 1 or struck[0] >= len(machines):
            continue
        name = f"v{machines[struck[0]]}"
        alone = not any(g is not f and (g["links"] or g["nodes"]) and g["at"] < f["at"] + 8000 and f["at"] - 3000 < g["until"] for g in r.faults)
        for ledger, blocks in r.chains.items():
            def attends(begin, end):
                return [name in [r.sets[parent.header["signers"]][seat]["name"] for seat in wire.seats(b.line["attendance"])] for b in blocks if b.line.get("attendance")
                        and begin < (parent := r.block(ledger, b.line["attendance"]["height"])).time < end and any(m["name"] == name for m in r.sets[parent.header["signers"]])]
            if f["kind"] == "signer-crash":
                r.expect(not any(attends(f["at"] + 1500, f["until"] - 6000)), f"{name} signed on ledger {ledger} while its signer was dead, after {f['at']}")
            elif len(hosts) > r.ready["validators"] and f["kind"] in ("host", "pause", "supervisor-pause", "hold", "isolate", "mute", "deaf", "signer-cut") and alone and f["until"] > f["at"] + 6500:
                if marks := attends(f["at"] + 1000, f["at"] + 6500):
                    r.expect(any(marks), f"{name}'s standby did not sign on ledger {ledger} within 5 s of the {f['kind']} ({f['how']}) at {f['at']}")


def judge(lines, names=CHECKS):
    record = Record(lines)
    for record.current in names:
        CHECKS[record.current](record)
    return record


def report(lines):
    if errors := [line["error"] for line in lines if line["what"] == "harness_error"]:
        print("SET-UP FAILED:", errors[0])
        return 2
    record = judge(lines)
    print("faults:", dict(collections.Counter(f["kind"] for f in record.faults)))
    print(f"{len(record.signed)} transactions signed, {len(record.saved)} saved, {len(record.blocks())} blocks, {len(lines)} lines")
    for name in CHECKS:
        broken = record.broken.get(name, [])
        print(f"{'BROKEN' if broken else 'held' if record.seen[name] else 'unseen':7}{name:25}{record.seen[name]:8} looks")
        for complaint in broken[:4] + [f"and {len(broken) - 4} more"] * (len(broken) > 4):
            print("         ", complaint)
    print("tally:", dict(record.tally))
    print(*record.remarks, sep="\n")
    print("BROKEN: " + ", ".join(record.broken) if record.broken else "OK: the record keeps every promise that was checked")
    return 1 if record.broken else 0


if __name__ == "__main__":
    gc.disable()
    sys.exit(report(load(sys.argv[1])))
