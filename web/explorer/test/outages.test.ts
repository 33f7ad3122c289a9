// Validators go down and come back, and the open page says so. Each test reports how long that took.

import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import { fromBinary } from "@bufbuild/protobuf";
import { GetStatusResponseSchema } from "@harbor/client/api";
import { Devnet, eventually } from "../../client/test/devnet.js";
import { Visitor } from "./chromium.js";

/** A real set of 150 takes minutes and several GiB, so it runs only if asked for. */
const isFullSet = process.env.HARBOR_FULL_SET === "1";
const devnet = new Devnet();
let visitor: Visitor;
/** All whom a node has called absent to the page. A busy machine can hold up a validator that no fault has struck. */
const calledAbsent = new Set<string>();

before(async () => {
  await devnet.run(
    `harbor devnet up --detach --accounts 0 ${isFullSet ? "--validators 150 --consumers 0" : "--consumers 2"}`,
  );
  visitor = await Visitor.of(await devnet.api("v0", "provider"));
  visitor.page.on("response", async (response) => {
    if (!response.url().endsWith("/GetStatus") || !response.ok()) return;
    // A body is lost only with its page, which then forgets what it has heard.
    const body = await response.body().catch(() => new Uint8Array());
    for (const name of fromBinary(GetStatusResponseSchema, body).node?.absent ?? []) calledAbsent.add(name);
  });
  await visitor.page.reload();
  await visitor.page.getByText("all active").waitFor();
});

after(async () => {
  await devnet.remove();
  await visitor?.leave();
});

/** Causes faults, and waits for a notice. */
async function expectAfter(t: TestContext, faults: string[], notice: string | RegExp): Promise<void> {
  await Promise.all(faults.map((fault) => devnet.run(`harbor-lab fault ${fault}`)));
  const started = Date.now();
  await visitor.notice(notice).waitFor();
  t.diagnostic(`${Date.now() - started} ms until: ${notice}`);
}

/** Mends a fault, and waits until some validators are called back. Nobody may be named beside them who was never absent. */
async function expectBack(t: TestContext, cure: string, ...names: string[]): Promise<void> {
  await expectAfter(t, [cure], new RegExp(`${names.join(".*")}.* (is|are) back`));
  const named = (await visitor.notice("back").innerText()).match(/v\d+/g) ?? [];
  for (const name of named) assert.ok(names.includes(name) || calledAbsent.has(name), `${name} was never absent`);
}

test("a validator that is down on one ledger is named with it, and then as back", { skip: isFullSet }, async (t) => {
  await expectAfter(t, ["pause --validator v3 --ledger quill"], "v3 is down on quill.");
  await visitor.page.getByText("1 down", { exact: true }).waitFor();
  await visitor.open("validator/v3");
  await visitor.row("On every ledger", /quill.*down/).waitFor();
  assert.equal(await visitor.card("On every ledger").getByText("down").count(), 1);
  await visitor.open("");
  await expectBack(t, "resume --validator v3", "v3");
  assert.equal(await visitor.notice(/v3.*down/).count(), 0);
  assert.ok(calledAbsent.has("v3"));
  await eventually("nobody is called down", async () => (await visitor.notice("down").count()) === 0);
});

test("two of four that stop every ledger are named, one dead and one frozen", { skip: isFullSet }, async (t) => {
  await expectAfter(t, ["kill --validator v2", "pause --validator v3"], "v2 and v3 are down on every ledger.");
  await visitor.notice("Blocks have stopped on every ledger").waitFor();
  await visitor.page.reload();
  await visitor.page.getByText("2 down", { exact: true }).waitFor();
  await visitor.photograph("stalled");
  await expectBack(t, "restart --validator v2", "v2");
  await visitor.notice(/^v3 is down on every ledger\. $/).waitFor();
  assert.doesNotMatch(await visitor.notice("back").innerText(), /v3/);
  await visitor.photograph("down-and-back");
  await expectBack(t, "resume --validator v3", "v2", "v3");
});

test("in a real set of 150, one that is down is named, and so are 50 that stop the ledger", {
  skip: !isFullSet,
}, async (t) => {
  await visitor
    .card("Attendance")
    .getByRole("link", { name: /^v149 on provider: [1-9]/ })
    .waitFor({ state: "attached" });
  await expectAfter(t, ["kill --validator v77"], "v77 is down on provider.");
  await visitor.photograph("real-150-front");
  await visitor.open("validators");
  await visitor.row(/^Power/, "v149").waitFor();
  assert.equal(
    await visitor
      .card(/^Power/)
      .locator("tbody tr")
      .count(),
    150,
  );
  await visitor.photograph("real-150-validators");
  await visitor.page.getByLabel("Filter validators").fill("down");
  await visitor.row(/^Power/, "v149").waitFor({ state: "detached" });
  await visitor.row(/^Power/, "v77").waitFor();
  await expectAfter(t, ["restart --validator v77"], /v77\b.* back/);

  await visitor.open("");
  const third = Array.from({ length: 50 }, (_, index) => `--validator v${100 + index}`);
  await expectAfter(
    t,
    third.map((validator) => `pause ${validator}`),
    /^v100, .*v107 and 42 more are down on provider/,
  );
  await visitor.notice("Blocks have stopped").waitFor();
  await visitor.photograph("real-150-stalled");
  assert.doesNotMatch((await visitor.notice("back").allInnerTexts()).join(), /more/);
  await visitor.page.getByRole("link", { name: "42 more" }).click();
  await visitor.row(/^Power/, /v149.*down/).waitFor();
  assert.equal(
    await visitor
      .card(/^Power/)
      .locator("tbody tr")
      .count(),
    50,
  );
  await expectAfter(
    t,
    third.map((validator) => `resume ${validator}`),
    /v100, .* more are back/,
  );
});
