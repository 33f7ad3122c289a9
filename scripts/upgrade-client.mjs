// The TypeScript user in upgrade.sh. It calls only what the manual of the previous release shows, so it runs on either release's client.
//
//   node upgrade-client.mjs CHECKOUT HOME pay LEDGER ADDRESS MEMO   pays 1 from alice, and prints the receipt
//   node upgrade-client.mjs CHECKOUT HOME follow LEDGER ADDRESS     prints that account's events until it is killed
//   node upgrade-client.mjs CHECKOUT HOME verify FILE...            verifies receipts
import { readFileSync } from "node:fs";

const [checkout, home, command, ...args] = process.argv.slice(2);
const { Client, Key, pay } = await import(`${checkout}/web/client/dist/index.js`);
const client = new Client(JSON.parse(readFileSync(`${home}/profile.json`, "utf8")));

const commands = {
  async pay(name, to, memo) {
    const alice = new Key(readFileSync(`${home}/keys/alice.key`, "utf8").trim());
    const ledger = await client.ledger(name);
    console.log(JSON.stringify(await ledger.send(await ledger.sign(alice, { operations: [pay(to, 1)], memo }))));
  },
  async follow(name, account) {
    const ledger = await client.ledger(name);
    for await (const page of ledger.events({ account, follow: true })) {
      for (const event of page.events) console.log(JSON.stringify(event));
    }
  },
  async verify(...files) {
    for (const file of files) await client.verifyReceipt(readFileSync(file, "utf8"));
  },
};
await commands[command](...args);
