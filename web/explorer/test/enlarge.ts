// A network of the target size takes 1,950 processes. To test the layout alone, this inflates a small one's answers
// on their way to the page.

import { create, type DescMessage, fromBinary, type MessageShape, toBinary } from "@bufbuild/protobuf";
import {
  AttendanceSchema,
  GetAttendanceResponseSchema,
  GetStatusResponseSchema,
  QueryResponseSchema,
  shiftPort,
} from "@harbor/client/api";
import type { Page, Route } from "playwright-core";

const realSlots = 4;
const names = Array.from({ length: 150 }, (_, index) => `validator-${index}`);

/** Returns an answer's bytes after a change to it. */
export function changed<Schema extends DescMessage>(
  schema: Schema,
  body: Buffer,
  change: (answer: MessageShape<Schema>) => void,
): Buffer {
  const answer = fromBinary(schema, body);
  change(answer);
  return Buffer.from(toBinary(schema, answer));
}

/** Returns the options that fetch a call for an invented ledger, which a node would refuse by its name. */
export const forPortsOwnLedger = (route: Route) => ({ headers: { ...route.request().headers(), accept: "*/*" } });

function enlargeLists(json: string): string {
  const answer = JSON.parse(json);
  for (let slot = realSlots; answer.ledgers && slot < 13; slot++)
    answer.ledgers.push({ ...answer.ledgers[1], id: slot, slot, name: `consumer-${slot}` });
  answer.validators &&= names.map((name, rank) => ({
    ...answer.validators[0],
    name,
    stake: Math.round(9e8 / (rank + 4)),
  }));
  return JSON.stringify(answer);
}

// One validator is down everywhere, and a few are patchy on one ledger each.
function attendanceOf(name: string, rank: number, slot: number) {
  const attended = rank === 37 ? 0 : rank % 53 === 4 * slot + 1 ? 10 + 2 * slot : 40;
  return create(AttendanceSchema, { name, due: 40, attended, marks: "+".repeat(attended).padEnd(40, "-") });
}

/** Makes a page see 150 validators and 13 ledgers. The first consumer's node answers for the added ones. It returns the undo. */
export async function enlarge(page: Page, providerUrl: string): Promise<() => Promise<void>> {
  await page.route("**/harbor.v1.LedgerService/*", async (route) => {
    const { port, pathname } = new URL(route.request().url());
    const slot = Number(port) - Number(new URL(providerUrl).port);
    const url = shiftPort(providerUrl, slot < realSlots ? slot : 1) + pathname;
    const response = await route.fetch({ url, ...(slot >= realSlots && forPortsOwnLedger(route)) });
    let body = await response.body();
    const call = response.ok() && pathname.split("/").at(-1);
    if (call === "GetStatus")
      body = changed(GetStatusResponseSchema, body, (status) => Object.assign(status, { ledgerId: slot, slot }));
    if (call === "Query")
      body = changed(QueryResponseSchema, body, (answer) =>
        Object.assign(answer, { answerJson: enlargeLists(answer.answerJson) }),
      );
    if (call === "GetAttendance")
      body = changed(GetAttendanceResponseSchema, body, (answer) =>
        Object.assign(answer, { validators: names.map((name, rank) => attendanceOf(name, rank, slot)) }),
      );
    await route.fulfill({
      body,
      status: response.status(),
      contentType: response.headers()["content-type"],
      headers: { "Access-Control-Allow-Origin": "*" },
    });
  });
  return () => page.unrouteAll({ behavior: "ignoreErrors" });
}
