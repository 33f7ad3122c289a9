#!/usr/bin/env python3
"""Shows that the checker can fail: python3 doctor.py RECORD [LIE...]

Each doctoring tells one lie in a copy of a real record, and the check that it names must find more faults than in
the true one. Exit 0 means that every lie was caught, and 1 that one was missed."""
import copy
import gc
import json
import sys

import check

LIES = []


def lie(caught_by):
    def register(function):
        LIES.append((caught_by, function))
        return function
    return register


class Copy:
    """The lines of a record. A line that is picked is copied first, so the original stays as it is."""

    def __init__(self, lines, truth):
        self.lines, self.truth = list(lines), truth

    def pick(self, what, suits=lambda line: True, skip=0):
        place = [i for i, line in enumerate(self.lines) if line["what"] == what and suits(line)][skip]
        self.lines[place] = copy.deepcopy(self.lines[place])
        return self.lines[place]

    def answer(self, method, suits, skip=0):
        return self.pick(method, lambda line: "error" not in line["answer"] and suits(line), skip)

    def block(self, ledger, height):
        return self.pick("block", lambda line: line["ledger"] == ledger and line["block"]["header"]["height"] == str(height))

    def event(self, kind, ledger=None, skip=0):
        """An event of that kind, the list that it is in, and its block."""
        def lists(line):
            return [events for events in [r["events"] for r in line["results"]] + [line["events"]] if any(e["kind"] == kind for e in events)]
        line = self.pick("block", lambda line: ledger in (None, line["ledger"]) and lists(line), skip)
        events = lists(line)[0]
        return next(e for e in events if e["kind"] == kind), events, line

    def result(self, ledger, suits):
        def found(line):
            return [r for r in line["results"] if r["id"] in self.truth.signed and suits(r, self.truth.signed[r["id"]])]
        return found(self.pick("block", lambda line: line["ledger"] == ledger and found(line), -1))[0]


def plus(holder, key, amount):
    holder[key] = type(holder[key])(int(holder[key]) + amount)


def is_status(*statuses):
    return lambda line: line["answer"]["status"] in statuses


@lie("chain")
def a_signature_is_forged(c):
    certificate = c.block(1, 20)["block"]["certificate"]
    certificate["signatures"] = "A" * 256 + certificate["signatures"][256:]


@lie("chain")
def a_result_is_changed(c):
    plus(c.event("transfer", 1)[0], "amount", 1)


@lie("agreement")
def a_client_saw_a_fork(c):
    c.answer("GetHeader", lambda line: True, 5)["answer"]["block"]["header"]["state"] = "ab" * 32


@lie("agreement")
def a_node_ends_on_a_fork(c):
    c.pick("copy", skip=2)["hashes"][30] = "ab" * 32


@lie("receipts")
def a_saved_transaction_is_lost(c):
    told = c.answer("GetTransaction", is_status("succeeded"))
    line = c.block(told["ledger"], told["answer"]["block"]["header"]["height"])
    del line["results"][told["answer"]["result"]["index"]]


@lie("at_most_once")
def a_transaction_is_saved_twice(c):
    first, second = (c.pick("block", lambda line: line["ledger"] == 1 and line["results"], skip) for skip in (3, 4))
    second["transactions"].append(first["transactions"][0])


@lie("statuses")
def a_saved_transaction_is_called_expired(c):
    c.answer("GetTransaction", is_status("succeeded"))["answer"]["status"] = "expired"


@lie("no_going_back")
def a_node_forgets_an_outcome(c):
    told = c.answer("GetTransaction", is_status("succeeded"))
    c.lines.append({**told, "began": told["at"] + 1, "at": told["at"] + 2, "answer": {"status": "unknown"}})


@lie("refusals")
def a_sound_transaction_is_called_forged(c):
    line = c.answer("Submit", lambda line: not line["answer"]["refusals"])
    line["answer"]["accepted"].pop(0)
    line["answer"]["refusals"].append({"index": 0, "code": "bad_signature"})


@lie("outcomes")
def an_overdraft_succeeds(c):
    c.result(1, lambda result, signed: result["failure"] == "insufficient_funds")["failure"] = ""


@lie("outcomes")
def two_buyers_win(c):
    c.result(2, lambda result, signed: result["failure"] == "not_for_sale" and signed["operations"][0][0] == "buy")["failure"] = ""


@lie("outcomes")
def a_payment_moves_too_much(c):
    plus(c.result(1, lambda result, signed: not result["failure"] and signed["operations"][0][0] == "pay"
                  and signed["operations"][0][1]["to"] != signed["sender"] and result["events"][-1]["kind"] == "transfer")["events"][-1], "amount", 1)


@lie("reads")
def a_balance_is_one_too_high(c):
    plus(c.answer("Query", lambda line: line["request"]["name"] == "balance")["answer"], "answer_json", 1)


@lie("reads")
def an_answer_is_below_min_height(c):
    line = c.answer("Query", lambda line: True)
    line["request"]["min_height"] = int(line["answer"]["height"]) + 1


@lie("profile_never_goes_back")
def the_command_line_goes_back(c):
    c.pick("cli", lambda line: "balance" in line["out"], -1)["out"]["height"] = 1


@lie("fresh")
def a_node_answers_from_long_ago(c):
    c.answer("Query", lambda line: True, -1)["answer"]["height"] = "10"


@lie("updates")
def an_update_is_skipped(c):
    def has_updates(text):
        packet = json.loads(text).get("packet")
        return packet and packet["after"] != packet["header"]["log"]
    line = c.pick("block", lambda line: line["ledger"] == 1 and len(line["deliveries_json"]) == 1 and has_updates(line["deliveries_json"][0]), 3)
    packet = json.loads(line["deliveries_json"][0])
    del packet["packet"]["entries"][0]
    line["deliveries_json"] = [json.dumps(packet)]


@lie("updates")
def a_packet_comes_again_with_nothing_new(c):
    line = c.pick("block", lambda line: line["ledger"] and len(line["deliveries_json"]) == 1 and any(e["kind"] == "asset:arrived" for e in line["events"]), 3)
    again = json.loads(line["deliveries_json"][0])
    again["packet"].update(after=again["packet"]["header"]["log"], entries=[again["packet"]["entries"][-1] + "00"])
    line["deliveries_json"].append(json.dumps(again))


@lie("last_words")
def a_kept_transfer_is_called_void(c):
    line = c.pick("cli", lambda line: line.get("last_word") and line["line"].startswith("transfer show") and line["line"].split()[2] not in c.truth.undone)
    line["out"] = {"error": "the transaction is void"}


@lie("history")
def a_kept_block_is_called_undone(c):
    c.pick("cli", lambda line: line["line"].startswith("history"))["out"]["error"] = "block 2 of quill (id 1) was undone, since ledger 4 took over from block 1"


@lie("refusals")
def a_running_ledger_awaits_its_predecessor(c):
    answer = c.answer("Submit", lambda line: line["ledger"] and len(line["answer"]["accepted"]) == len(line["ids"]) > 0
                      and line["ledger"] not in c.truth.retired and not c.truth.signed[line["ids"][0]]["flaw"], -1)["answer"]
    answer["refusals"] = [{"index": 0, "id": answer["accepted"].pop(0), "code": "halted", "detail": "until it has taken what the provider had queued for its predecessor"}]


@lie("updates")
def a_consumer_keeps_an_old_set(c):
    c.block(2, len(c.truth.chains[2]))["block"]["header"]["signers"] = c.truth.chains[2][0].header["signers"]


@lie("lease")
def a_transaction_is_past_the_lease(c):
    plus(c.pick("block", lambda line: line["ledger"] == 1 and line["results"], -1)["block"]["header"], "time_ms", 60_000)


@lie("power")
def power_differs_from_stake(c):
    plus(c.event("delegate")[0], "amount", 1)


@lie("release")
def a_consumer_acknowledges_early(c):
    header = c.block(3, len(c.truth.chains[3]))["block"]["header"]
    header["matured_through"] = header["provider_height"]


@lie("release")
def the_horizon_runs_ahead(c):
    plus(c.block(0, len(c.truth.chains[0]))["block"]["header"], "matured_through", 3)


@lie("release")
def a_withdrawal_is_paid_at_once(c):
    exit_event, _, line = c.event("undelegate")
    line["events"].append({**exit_event, "kind": "payout", "from": "", "to": exit_event["from"]})


@lie("withdrawal_times")
def a_withdrawal_beats_its_earliest(c):
    horizon = c.truth.chains[0][-1].matured
    line = c.pick("cli", lambda line: any(w["height"] <= horizon for w in line["out"].get("withdrawals") or []))
    line["out"]["withdrawals"][0].update(height=1, earliest="2200-01-01T00:00:00.000Z")


@lie("penalties")
def the_offender_is_slashed_twice(c):
    event, events, _ = c.event("slash")
    events.append(event)


@lie("penalties")
def a_holder_is_overcharged(c):
    plus(c.event("charge")[0], "amount", 9)


@lie("penalties")
def an_honest_validator_is_banned(c):
    c.block(0, 9)["events"].append({"kind": "ban", "from": "", "to": "", "amount": "0", "subject": "v0"})


@lie("transfers")
def a_transfer_arrives_twice(c):
    event, events, _ = c.event("asset:arrived")
    events.append(event)


@lie("transfers")
def a_transfer_is_lost(c):
    event, events, _ = c.event("asset:arrived")
    events.remove(event)


@lie("fees")
def more_is_shared_than_was_paid(c):
    plus(c.event("fees_shared")[0], "amount", 10 ** 6)


@lie("events")
def a_stream_skips_an_event(c):
    c.pick("events", lambda line: line["events"], 4)["events"].pop()


@lie("events")
def the_exchange_gets_a_deposit_twice(c):
    line = c.pick("event_line", lambda line: "deposit" in line["line"])
    c.lines.insert(c.lines.index(line), line)


@lie("history")
def a_history_lacks_a_line(c):
    del c.pick("cli", lambda line: line["line"].startswith("history"))["out"]["lines"][5]


@lie("batches")
def a_batch_pays_a_row_too_many(c):
    c.pick("batch", lambda line: line["finished"])["rows"].pop()


@lie("progress")
def a_ledger_stalls_with_no_fault(c):
    plus(c.block(0, len(c.truth.chains[0]))["block"]["header"], "time_ms", 40_000)


@lie("accepted_is_saved")
def an_accepted_transaction_is_never_saved(c):
    c.lines = [line for line in c.lines if line["what"] != "fault"]
    line = c.answer("Submit", lambda line: line["ledger"] == 1 and line["answer"]["accepted"], 0)
    ghost = "%012x" % (line["at"] + 60_000) + "ab" * 26
    line["answer"]["accepted"].append(ghost)
    c.lines.append({**c.truth.signed[line["ids"][0]], "id": ghost})


@lie("downtime")
def a_validator_that_attends_is_reported(c):
    for kind, subject in (("downtime", "v0"), ("offence_proven", "v0/downtime/5")):
        c.block(0, 9)["events"].append({"kind": kind, "from": "", "to": "", "amount": "0", "subject": subject})


@lie("takes_part")
def a_current_node_never_serves(c):
    c.lines = [line for line in c.lines if line["what"] != "fault"]
    status = c.answer("GetStatus", lambda line: True, -1)
    status["answer"]["node"]["caught_up"] = False
    c.lines += [{**status, "at": status["at"] + t, "answer": {**status["answer"], "time_ms": status["at"] + t}} for t in (0, 9000)]


@lie("every_outcome_comes")
def a_transaction_stays_unknown(c):
    c.pick("cli", lambda line: line.get("last_word") and line["line"].startswith("tx show") and check.expiry_of(line["line"].split()[2]) < line["began"] - 3000)["out"]["status"] = "unknown"


@lie("recovery")
def a_node_never_catches_up(c):
    del c.pick("copy")["hashes"][-5:]


def failed_with(code):
    return lambda result, signed: result["failure"] == code


def asks(name):
    return lambda line: line["request"]["name"] == name


@lie("outcomes")
def a_frozen_account_pays(c):
    c.result(3, failed_with("account_frozen"))["failure"] = ""


@lie("outcomes")
def a_session_passes_its_budget(c):
    c.result(1, failed_with("over_session_budget"))["failure"] = ""


@lie("outcomes")
def a_mint_passes_the_cap(c):
    c.result(3, failed_with("over_the_cap"))["failure"] = ""


@lie("outcomes")
def too_few_keys_act(c):
    saved = c.result(1, lambda result, signed: len(signed["keys"]) == 3)
    del c.pick("signed", lambda line: line["id"] == saved["id"])["keys"][1:]


@lie("outcomes")
def the_sender_pays_its_payers_fee(c):
    saved = c.result(1, lambda result, signed: signed["payer"] not in (None, signed["sender"]) and result["events"][0]["from"] == signed["payer"])
    saved["events"][0]["from"] = c.truth.signed[saved["id"]]["sender"]


@lie("outcomes")
def a_preview_hides_a_failure(c):
    c.answer("Simulate", lambda line: (line["answer"].get("result") or {}).get("failure") == "insufficient_funds")["answer"]["result"]["failure"] = ""


@lie("outcomes")
def a_keychain_is_misreported(c):
    answer = c.answer("Query", asks("harbor-account"))["answer"]
    answer["answer_json"] = json.dumps({**json.loads(answer["answer_json"]), "threshold": 9})


@lie("outcomes")
def fee_credit_is_one_too_high(c):
    plus(c.answer("Query", asks("harbor-credit"))["answer"], "answer_json", 1)


@lie("standing")
def a_proof_is_of_another_nonce(c):
    c.answer("GetStanding", lambda line: True)["request"]["nonce"] = "ab" * 32


@lie("standing")
def a_proof_is_older_than_its_nonce(c):
    plus(c.answer("GetStanding", lambda line: True), "began", 60_000)


@lie("standing")
def too_few_give_their_whereabouts(c):
    del c.answer("GetStanding", lambda line: line["answer"]["whereabouts"])["answer"]["whereabouts"][1:]


@lie("turns")
def the_provider_makes_a_quick_block(c):
    c.block(0, 9)["attendance"] = None


@lie("issued")
def funds_arrive_where_nobody_allowed_them(c):
    for _ in (e for _, b in c.truth.blocks() for _, e in b.events if e["kind"] == "asset:allowed"):
        c.event("asset:allowed")[0]["kind"] = "asset:forbidden"


@lie("issued")
def a_freeze_never_arrives(c):
    c.block(3, 9)["events"].append({"kind": "asset:frozen", "from": "", "to": c.truth.ready["rich"][0], "amount": "0", "subject": "3"})


@lie("openings")
def removed_keys_open_an_account(c):
    c.pick("signed", lambda line: line["operations"][0][0] == "harbor-open" and c.truth.outcome(line["ledger"], line["id"]) == "succeeded")["operations"][0][1]["keys"] = []


@lie("ends")
def closings_give_up_a_block(c):
    line = c.pick("ended")
    line["end"].update(height=line["end"]["height"] - 1, hash=c.truth.chains[line["ledger"]][-2].hash, by="closings")


@lie("events")
def a_list_of_events_ends_early(c):
    plus(c.pick("events_ended", lambda line: line["ledger"] == 1 and not line["follows"] and line["code"] == 0), "began", 60_000)


@lie("safe_to_repeat")
def a_refused_payment_is_paid(c):
    c.pick("cli", lambda line: "memo" in line and line["out"].get("status") == "succeeded")["out"] = {"error": "the transaction was refused"}


@lie("last_words")
def an_old_receipt_stops_verifying(c):
    c.pick("cli", lambda line: line["line"].startswith("receipt verify"))["out"] = {"error": "no"}


@lie("serves")
def a_sound_node_stops_answering(c):
    asked = c.answer("Query", lambda line: line["ledger"] == 0, -1)
    c.lines += [{**asked, "began": asked["at"] + t, "at": asked["at"] + t + 1, "answer": {"error": "unavailable"}} for t in (1000, 2000, 9000)]


@lie("pruning")
def a_node_prunes_its_newest_blocks(c):
    c.lines = [line for line in c.lines if line["what"] != "fault"]
    c.pick("ready")["options"]["prune"] = 1
    answer = c.answer("GetStatus", lambda line: True, -1)["answer"]
    answer["first_height"] = answer["height"]


@lie("shifts")
def a_validator_signs_without_its_signer(c):
    c.lines.append({"what": "fault", "at": c.truth.ready["at"], "number": -9, "kind": "signer-crash", "nodes": [0], "links": [], "ledger": None})


def main():
    lines = check.load(sys.argv[1])
    gc.freeze()
    truth, missed, unfit = check.judge(lines), [], []
    LIES[:] = [lie for lie in LIES if lie[1].__name__ in sys.argv or len(sys.argv) == 2]
    for name, doctor in LIES:
        doctored = Copy(lines, truth)
        try:
            doctor(doctored)
        except IndexError:
            unfit.append(doctor.__name__)
            print(f"{'unfit':8}{doctor.__name__}: this record has nothing to tell it about")
            continue
        new = set(check.judge(doctored.lines, [name]).broken.get(name, [])) - set(truth.broken.get(name, []))
        missed += [doctor.__name__] * (not new)
        print(f"{'caught' if new else 'MISSED':8}{doctor.__name__}, by {name}: {min(new, default='')[:110]}", flush=True)
    print(f"{len(LIES) - len(missed) - len(unfit)} of {len(LIES)} lies caught, {len(missed)} missed, {len(unfit)} unfit for this record")
    return 1 if missed else 0


if __name__ == "__main__":
    gc.freeze()
    sys.exit(main())
