// JSON whose whole numbers stay exact. A builder's uint64 may pass 2^53, where JSON.parse rounds.
// While the built-in functions handle the text, each number stands in it as its place in a list.

const stringOrNumber = /"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g;

const replaceNumbers = (json: string, replace: (number: string) => string) =>
  json.replace(stringOrNumber, (token) => (token.startsWith('"') ? token : replace(token)));

/** Is JSON.parse, but gives a bigint for a whole number that is too large for a number. */
export function parseExact(json: string): unknown {
  // This refuses a malformed number, and names a fault's true position.
  JSON.parse(json);
  const numbers: (number | bigint)[] = [];
  const marked = replaceNumbers(json, (text) => {
    const isLarge = /^-?\d+$/.test(text) && !Number.isSafeInteger(Number(text));
    return String(numbers.push(isLarge ? BigInt(text) : Number(text)) - 1);
  });
  return JSON.parse(marked, (_, value) => (typeof value === "number" ? numbers[value] : value));
}

/** Is JSON.stringify for what parseExact gives. */
export function stringifyExact(value: unknown, indent?: number): string {
  const numbers: (number | bigint)[] = [];
  const mark = (_: string, part: unknown) =>
    typeof part === "number" || typeof part === "bigint" ? numbers.push(part) - 1 : part;
  return replaceNumbers(JSON.stringify(value, mark, indent), (place) => String(numbers[Number(place)]));
}

/** Is JSON.parse, but refuses an object that has a name twice, in any capitals. Readers differ in which they take. */
export function parseDistinct(json: string): unknown {
  const value: unknown = JSON.parse(json);
  const open: Set<string>[] = [];
  for (const [token, text, colon] of json.matchAll(/("(?:[^"\\]|\\.)*")(\s*:)?|[{}]/g)) {
    if (token === "{") open.push(new Set());
    else if (token === "}") open.pop();
    else if (text && colon) {
      const name = (JSON.parse(text) as string).toUpperCase().toLowerCase();
      if (open.at(-1)?.has(name)) throw new SyntaxError(`the field ${text.slice(0, 40)} appears twice`);
      open.at(-1)?.add(name);
    }
  }
  return value;
}
