// Runs one errand of client/faulty_nodes_test.go, which holds the faulty nodes and the verdicts for both clients.

import { text } from "node:stream/consumers";
import { Client, inspect, Key, type Profile, pay, type Receipt } from "../src/index.js";

interface Order {
  errand: keyof typeof errands;
  profile: Profile;
  seed: string;
  payee: string;
  lifetime_ms: number;
  patience_ms: number;
}

const order: Order = JSON.parse(await text(process.stdin));
const quill = await new Client(order.profile, { patienceMs: order.patience_ms }).ledger("quill");
const sign = () =>
  quill.sign(new Key(order.seed), { operations: [pay(order.payee, 25)], expiryMs: Date.now() + order.lifetime_ms });
let receipt: Receipt | undefined;

const errands = {
  offer: async () => `a fee of ${inspect(await sign()).maxFee}`,
  status: async () => `runs ${(await quill.statusUnverified()).terms?.application}`,
  async pay() {
    receipt = await quill.send(await sign());
    const balance = await quill.queryUnverified<number>("balance", { account: order.payee });
    return `${receipt.status} with ${receipt.events[0]?.amount}, and the payee has ${balance}`;
  },
  async deposits() {
    const amounts = [];
    for await (const { events } of quill.events({ account: order.payee })) {
      amounts.push(...events.map(({ amount }) => amount));
    }
    return `[${amounts.join(" ")}]`;
  },
};

const outcome = await errands[order.errand]().then(
  (verdict) => ({ verdict, receipt }),
  (error: Error) => ({ verdict: error.name.replace(/Error$/, "").toLowerCase(), detail: String(error) }),
);
console.log(JSON.stringify(outcome));
process.exit();
