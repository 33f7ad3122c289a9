import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

/** Lowest first. web/README.md says what each holds. */
const layers = [
  "errors",
  "gen",
  "chain",
  "application",
  "module",
  "light",
  "nodes",
  "verify",
  "standing",
  "ledger",
  "client",
];
const layerOf = (module: string) => [...layers, "api", "index"].indexOf(module.split("/")[0] ?? "");

const root = fileURLToPath(new URL("../src", import.meta.url));
const imports = new Map<string, string[]>();
for (const file of readdirSync(root, { recursive: true, encoding: "utf8" }).filter((name) => name.endsWith(".ts"))) {
  const paths = [...readFileSync(join(root, file), "utf8").matchAll(/from "(\..*)\.js"/g)];
  imports.set(
    file.slice(0, -".ts".length),
    paths.map(([, path = ""]) => join(dirname(file), path)),
  );
}

test("a module imports only from its own layer and those below it", () => {
  for (const [module, imported] of imports) {
    assert.ok(layerOf(module) >= 0, `${module} is in no layer`);
    for (const other of imported) assert.ok(layerOf(other) <= layerOf(module), `${module} imports ${other}`);
  }
});

test("no modules import each other in a circle", () => {
  const cleared = new Set<string>();
  const walk = (module: string, path: string[]) => {
    assert.ok(!path.includes(module), [...path, module].join(" imports "));
    if (!cleared.has(module)) for (const other of imports.get(module) ?? []) walk(other, [...path, module]);
    cleared.add(module);
  };
  for (const module of imports.keys()) walk(module, []);
});
