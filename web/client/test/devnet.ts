// A real devnet for a test file. `make build` makes the programs; HARBOR_BIN names another folder for them.

import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const programs = process.env.HARBOR_BIN ?? fileURLToPath(new URL("../../../bin", import.meta.url));

/** A devnet in a home of its own. */
export class Devnet {
  readonly home = mkdtempSync(join(tmpdir(), "harbor-web-"));

  /** Runs a command line, split at spaces, and then any further arguments whole. It returns the command's JSON. */
  async run<T>(line: string, ...more: string[]): Promise<T> {
    const [program = "", ...words] = line.split(" ");
    const { stdout } = await promisify(execFile)(join(programs, program), [
      ...words,
      ...more,
      "--json",
      "--home",
      this.home,
    ]);
    return JSON.parse(stdout) as T;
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
