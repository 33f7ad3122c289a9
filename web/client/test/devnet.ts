// A real devnet for a test file. `make build` makes the programs; HARBOR_BIN names another folder for them.

import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const programs = process.env.HARBOR_BIN ?? fileURLToPath(new URL("../../../bin", import.meta.url));

const quorum = ["v0", "v1", "v2"];

/** A devnet in a home of its own. */
export class Devnet {
  readonly home: string;

  /** Given the home of one of its validators, it runs the commands of that host. */
  constructor(home = mkdtempSync(join(tmpdir(), "harbor-web-"))) {
    this.home = home;
  }

  /** Runs a command line, split at spaces, and then any further arguments whole. It returns the command's JSON. */
  async run<T>(line: string, ...more: string[]): Promise<T> {
    return JSON.parse(await this.#output(line, more)) as T;
  }

  /** Is run for a command that prints a line of JSON for each item. */
  async lines<T>(line: string): Promise<T[]> {
    const texts = (await this.#output(line, [])).split("\n").filter(Boolean);
    return texts.map((text) => JSON.parse(text) as T);
  }

  async #output(line: string, more: string[]): Promise<string> {
    const [program = "", ...words] = line.split(" ");
    return (await promisify(execFile)(join(programs, program), [...words, ...more, "--json", "--home", this.home]))
      .stdout;
  }

  /** Returns the text of a file in the home. */
  read(...path: string[]): string {
    return readFileSync(join(this.home, ...path), "utf8").trim();
  }

  /** Returns the API address of one node. */
  async api(validator: string, ledger: string): Promise<string> {
    const { nodes } = await this.run<{ nodes: { validator: string; ledger: string; api: string }[] }>(
      "harbor devnet nodes",
    );
    const node = nodes.find((node) => node.validator === validator && node.ledger === ledger);
    if (!node) throw new Error(`${validator} has no node of ${ledger}`);
    return node.api;
  }

  /** Votes a ledger out, and waits for the provider to retire it. Its own nodes call it retired sooner. */
  async retire(name: string, wait = eventually): Promise<void> {
    for (const voter of quorum) await this.run(`harbor consumer retire ${name} --from ${voter}`);
    return wait(`the provider has retired ${name}`, async () => {
      const answer = await this.run("harbor query ledger --ledger provider", JSON.stringify({ name }));
      return JSON.stringify(answer).includes('"state":"retired"');
    });
  }

  /** Asks to take over a retired ledger of items under the same name. */
  async proposeSuccessor(name: string): Promise<void> {
    const state = join(this.home, `${name}.state`);
    await this.run(`harbor consumer export ${name} --out`, state);
    await this.run(`harbor consumer launch ${name} --app items --from alice --wait 0 --state`, state);
  }

  /** Has a quorum approve that, and waits for the successor's nodes. */
  async approveSuccessor(name: string): Promise<void> {
    for (const voter of quorum) await this.run(`harbor consumer approve ${name} --takes-over ${name} --from ${voter}`);
    await eventually(`the new ${name} runs`, () =>
      this.run(`harbor balance alice --ledger ${name}`).then(Boolean, () => false),
    );
  }

  /** Stops the nodes and removes the home. */
  async remove(): Promise<void> {
    await this.run("harbor devnet down");
    rmSync(this.home, { recursive: true });
  }
}

/** Waits up to a minute for something to become true. */
export async function eventually(what: string, holds: () => Promise<boolean>): Promise<void> {
  for (const deadline = Date.now() + 60_000; !(await holds()); await sleep(250)) {
    if (Date.now() > deadline) throw new Error(`gave up waiting until ${what}`);
  }
}
