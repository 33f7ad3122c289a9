"""Harbor's encodings and its JSON API, written from docs/architecture.md and docs/api.md."""
import base64
import functools
import hashlib
import http.client
import json
import struct
from datetime import datetime

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
LIFETIME_MS = 120_000
unhex = bytes.fromhex
unbase64 = base64.b64decode


def number(n):
    n, out = int(n), bytearray()
    while n > 127:
        out.append(n & 127 | 128)
        n >>= 7
    return bytes(out + bytes([n]))


def read_number(data, at):
    n = shift = 0
    while True:
        n |= (data[at] & 127) << shift
        at, shift = at + 1, shift + 7
        if data[at - 1] < 128:
            return n, at


def sized(value):
    value = value.encode() if isinstance(value, str) else value
    return number(len(value)) + value


def sha(data):
    return hashlib.sha256(data).digest()


def labelled(label, data):
    return sha(b"harbor/" + label.encode() + b"\0" + data)


def address_text(raw):
    whole = int.from_bytes(raw, "big")
    groups = [whole >> shift & 31 for shift in range(155, -1, -5)]
    check = 1
    for value in [3, 3, 0, 8, 2] + groups + [0] * 6:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ value
        for bit, generator in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            check ^= generator * (top >> bit & 1)
    check ^= 0x2BC830A3
    return "hb1" + "".join(ALPHABET[g] for g in groups + [check >> shift & 31 for shift in range(25, -1, -5)])


@functools.cache
def address_bytes(text):
    whole = 0
    for letter in text[3:-6]:
        whole = whole << 5 | ALPHABET.index(letter)
    return whole.to_bytes(20, "big")


FEE_POOL, ABROAD, STAKE_POOL, CREDIT_POOL = (
    address_text(labelled("reserved", name.encode())[:20]) for name in ("fees", "held on other ledgers", "stake", "fee credit"))

# The fields of each operation, in the order of their encoding.
FIELDS = {
    "pay": "to amount", "harbor-send": "ledger_id to asset amount memo", "harbor-pay": "to asset amount",
    "delegate": "validator amount", "undelegate": "validator amount", "redelegate": "validator to_validator amount",
    "claim": "no_entries", "mint": "item to no_entries", "give": "item to", "burn": "item", "sell": "item price",
    "cancel": "item", "buy": "item price", "deposit": "amount", "withdraw": "amount", "borrow": "amount", "repay": "amount",
    "harbor-sponsor": "account amount", "harbor-mint": "to amount", "harbor-burn": "amount", "harbor-freeze": "account frozen",
    "harbor-pause": "paused", "harbor-allow": "ledger_id allowed", "harbor-create": "threshold keys salt", "harbor-keys": "threshold keys",
    "harbor-open": "account threshold keys", "harbor-grant": "key until operations budgets pays_fees", "harbor-revoke": "key",
    "harbor-propose": "account intent memo until", "harbor-approve": "account number withdraw",
}


def listed(items, encode):
    return number(len(items)) + b"".join(map(encode, items))


def fields_bytes(kind, arguments):
    lists = {"keys": address_bytes, "operations": sized, "budgets": lambda b: number(b[0]) + number(b[1]), "intent": lambda o: operation_bytes(*o)}
    def field(name):
        value = arguments.get(name, 0)
        if name in lists:
            return listed(value, lists[name])
        return address_bytes(value) if name in ("to", "account", "key") else sized(value) if isinstance(value, str) else number(value)
    return b"".join(map(field, FIELDS[kind].split()))


def operation_bytes(kind, arguments):
    return sized(kind) + sized(fields_bytes(kind, arguments))


def shared_address(home, creator, new_account):
    digest = labelled("shared", sized(address_bytes(creator) + fields_bytes("harbor-create", new_account)))
    return address_text((b"\x85\xfa\x3c\xb4\0\0" + home.to_bytes(4, "big") + digest)[:20])


def is_shared(address):
    return address.startswith("hb1shared")


def invitation(keychain):
    return "keys:" + base64.urlsafe_b64encode(sha(fields_bytes("harbor-keys", keychain))).decode().rstrip("=")


class Key:
    def __init__(self, seed):
        self.private = Ed25519PrivateKey.from_private_bytes(seed)
        self.public = self.private.public_key().public_bytes_raw()
        self.address = address_text(sha(b"\1" + self.public)[:20])


def sign(network, ledger, sender, keys, operations, expiry, salt, after=None, memo="", payer=None, payer_keys=(), proposal=0):
    """Returns a transaction's id and its bytes, both in hexadecimal."""
    plain = [k.address for k in keys] == [sender] and not payer and not proposal
    body = (b"\1" + number(ledger) + (b"\1" + keys[0].public if plain else b"\2" + address_bytes(sender) + bytes(12))
            + b"\1" + number(expiry) + number(salt) + number(50) + (b"\1" + unhex(after) if after else b"\0") + sized(memo)
            + listed(operations, lambda o: operation_bytes(*o))
            + (b"\1" + address_bytes(payer) if payer else b"\0" * bool(proposal)) + (number(proposal) if proposal else b""))
    digest = labelled("tx", unhex(network) + body)
    seals = b"".join(listed(sorted(party, key=lambda k: k.public), lambda k: sized(k.public) + k.private.sign(signed) + b"\0")
                     for party, signed in ((keys, digest), (payer_keys, labelled("payer", digest))) if not plain)
    trailer = keys[0].private.sign(digest) if plain else seals + len(seals).to_bytes(2, "big")
    return (expiry.to_bytes(6, "big") + digest[:26]).hex(), (body + trailer).hex()


def is_signed(key, signature, digest):
    try:
        Ed25519PublicKey.from_public_bytes(unhex(key)).verify(signature, digest)
        return True
    except InvalidSignature:
        return False


def standing(nonce, answer, sets):
    """Steps 2 to 5 of docs/api.md. Returns "running", "stopped" or None."""
    x, header = unhex(nonce), answer["block"]["header"]
    for step in answer["trail"]:
        x = sha(unbase64(step["before"]) + x + unbase64(step["after"]))
    if not answer["whereabouts"]:
        return "running" if x.hex() == header["state"] else None
    for w in answer["whereabouts"]:
        said = unhex(header["network"]) + number(header["ledger_id"]) + x + number(w["height"]) + number(w["round"])
        if not is_signed(w["key"], unbase64(w["signature"]), labelled("unlocked", said) if w["unlocked"] else labelled("position", said + b"\0")):
            return None
    for state, height, members in (("running", int(header["height"]), sets[header["signers"]]),
                                   ("stopped", int(header["height"]) + 1, sets.get(header["next_signers"], []))):
        keys = {w["key"] for w in answer["whereabouts"] if int(w["height"]) < height + w["unlocked"]}
        if 3 * sum(int(m["power"]) for m in members if m["key"] in keys) > 2 * sum(int(m["power"]) for m in members):
            return state


def expiry_of(tx_id):
    return int(tx_id[:12], 16)


def millis(text):
    return round(datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() * 1000)


def header_hash(h):
    return labelled("header", b"".join([
        bytes([h["version"]]), unhex(h["network"]), number(h["ledger_id"]), number(h["height"]), number(h["time_ms"]),
        unhex(h["parent"]), sized(h["leader"]), unhex(h["body"]), number(h["tx_count"]), unhex(h["results"]),
        unhex(h["state"]), unhex(h["signers"]), number(h["provider_height"]), unhex(h["next_signers"]),
        number(h["next_provider_height"]), number(h["matured_through"]), number(h["log"]["length"]),
        unhex(h["log"]["hash"])])).hex()


def set_hash(members):
    return labelled("set", number(len(members)) + b"".join(
        sized(m["name"]) + number(m["power"]) + unhex(m["key"]) + address_bytes(m["operator"]) + sized(m["address"])
        for m in members)).hex()


def log_append(end, entry):
    return end[0] + 1, labelled("log", number(end[0]) + unhex(end[1]) + sha(entry)).hex()


def transfer_start(event):
    """The first bytes of the transfer that an event describes, as a packet's proof has them."""
    return b"".join(number(int(n)) for n in event["subject"].split(":")[:4]) + address_bytes(event["from"]) + address_bytes(event["to"])


def seats(certificate):
    bits = int.from_bytes(unbase64(certificate["signers"]), "little")
    return [seat for seat in range(bits.bit_length()) if bits >> seat & 1]


def certified_power(header, certificate, members):
    """The power of those members whose commit in the certificate is genuine."""
    digest = labelled("vote", unhex(header["network"]) + number(header["ledger_id"]) + b"\3" + number(header["height"])
                      + number(certificate["round"]) + unhex(certificate["block"]))
    signatures, power = unbase64(certificate["signatures"]), 0
    for place, seat in enumerate(seats(certificate)):
        try:
            Ed25519PublicKey.from_public_bytes(unhex(members[seat]["key"])).verify(signatures[64 * place:][:64], digest)
            power += int(members[seat]["power"])
        except (InvalidSignature, IndexError):
            pass
    return power


def result_leaf(result):
    def account(text):
        return address_bytes(text) if text else bytes(20)
    return sha(b"\0" + unhex(result["id"]) + sized(result["failure"]) + number(len(result["events"])) + b"".join(
        sized(e["kind"]) + account(e["from"]) + account(e["to"]) + number(e["amount"]) + sized(e["subject"])
        for e in result["events"]))


def merkle_root(level):
    while len(level) > 1:
        level = [sha(b"\1" + level[i] + level[i + 1]) if i + 1 < len(level) else level[i] for i in range(0, len(level), 2)]
    return level[0].hex()


def proven_root(leaf, index, width, proof):
    while width > 1:
        if index ^ 1 < width:
            sibling, proof = proof[:32], proof[32:]
            leaf = sha(b"\1" + (sibling + leaf if index & 1 else leaf + sibling))
        index, width = index // 2, (width + 1) // 2
    return None if proof else leaf.hex()


def _post(port, method, body, content_type, timeout):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    connection.request("POST", "/harbor.v1.LedgerService/" + method, body, {"Content-Type": content_type})
    return connection


def call(port, method, request, timeout=4):
    """The answer, or {"error": code}. The code is "lost" if no answer came."""
    try:
        connection = _post(port, method, json.dumps(request), "application/json", timeout)
        try:
            response = connection.getresponse()
            answer = json.load(response)
        finally:
            connection.close()
    except (OSError, ValueError, http.client.HTTPException):
        return {"error": "lost"}
    return answer if response.status == 200 else {"error": answer.get("code"), "message": answer.get("message")}


def stream(port, method, request, timeout=4):
    """Yields a stream's messages, until it ends or breaks."""
    body = json.dumps(request).encode()
    try:
        connection = _post(port, method, struct.pack(">BI", 0, len(body)) + body, "application/connect+json", timeout)
        try:
            response = connection.getresponse()
            while response.status == 200:
                last, size = struct.unpack(">BI", response.read(5))
                if last:
                    return
                yield json.loads(response.read(size))
        finally:
            connection.close()
    except (OSError, ValueError, struct.error, http.client.HTTPException):
        return
