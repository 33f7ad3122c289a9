// The example wallet in a real Chromium, whose virtual authenticator holds the passkey.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, cosign, items, Key, parseTransaction, pay, type Receipt } from "@harbor/client";
import { build } from "esbuild";
import { Devnet } from "../../client/test/devnet.js";
import { Visitor } from "./chromium.js";

const devnet = new Devnet();
let visitor: Visitor;

const game = `
  import { Client, items, pay } from "@harbor/client";
  import { openWallet } from "../../examples/wallet/wallet.js";
  globalThis.visit = async (profile, studio) => {
    const askStudio = async (tx) => ({ ...tx, bytes: Uint8Array.from(await studioSigns([...tx.bytes])) });
    const tessel = await new Client(profile).ledger("tessel");
    await openWallet(tessel, studio, askStudio);
    const { address, play } = await openWallet(tessel, studio, askStudio);
    await studioGives(address);
    return [await play(items.buy(1, 300)), await play(items.buy(2, 300))];
  };`;

before(async () => {
  await devnet.run("harbor devnet up --detach --accounts 0 --validators 1 --consumers 0 --set block_interval=200ms");
  await devnet.run("harbor consumer launch tessel --app items --fee 2 --from alice --fund alice=10000");
  visitor = await Visitor.of(await devnet.api("v0", "provider"));
});

after(async () => {
  await devnet.remove();
  await visitor?.leave();
});

test("a passkey grants a session, whose fees the studio pays, and the explorer shows both", async () => {
  const [profile, studio] = [JSON.parse(devnet.read("profile.json")), new Key(devnet.read("keys", "alice.key"))];
  const tessel = await new Client(profile).ledger("tessel");
  const page = await visitor.browser.newPage({ bypassCSP: true });
  const devTools = await page.context().newCDPSession(page);
  await devTools.send("WebAuthn.enable");
  await devTools.send("WebAuthn.addVirtualAuthenticator", {
    options: {
      protocol: "ctap2",
      transport: "internal",
      hasResidentKey: true,
      hasUserVerification: true,
      isUserVerified: true,
    },
  });
  await page.exposeFunction("studioSigns", async (bytes: number[]) => [
    ...(await cosign(parseTransaction(profile.network, Uint8Array.from(bytes)), "payer", studio)).bytes,
  ]);
  let player = "";
  await page.exposeFunction("studioGives", async (address: string) => {
    player = address;
    const operations = [pay(player, 1000), ...[1, 2].flatMap((item) => [items.mint(item), items.sell(item, 300)])];
    await tessel.send(await tessel.sign(studio, { operations }));
  });
  // A passkey belongs to a host's name, which an IP address is not.
  await page.goto(visitor.origin.replace("127.0.0.1", "localhost"));
  const { outputFiles } = await build({
    stdin: { contents: game, resolveDir: "." },
    nodePaths: ["../node_modules"],
    bundle: true,
    write: false,
  });
  await page.addScriptTag({ content: outputFiles[0]?.text });

  const [bought, tooDear] = await page.evaluate<Receipt[]>(`visit(${JSON.stringify(profile)}, "${studio.address}")`);
  assert.deepEqual([bought?.status, tooDear?.failure], ["succeeded", "over_session_budget"]);
  assert.equal(await tessel.queryUnverified("balance", { account: player }), 700);

  await visitor.open(`account/${player}`);
  await visitor.row("Keys", /Session: buy; 200 tessel left/).waitFor();
  await visitor.photograph("keys");
  await visitor.search(bought?.id ?? "");
  await visitor.card("Summary").getByText("Fee paid by").waitFor();
});
