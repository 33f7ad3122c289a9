import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { type Browser, chromium, type Locator, type Page } from "playwright-core";

/** The explorer in a real Chromium: the one on PATH, or the one that CHROMIUM names. */
export class Visitor {
  /** What the page has thrown, and what its security policy has refused. */
  readonly faults: string[] = [];

  private constructor(
    readonly browser: Browser,
    readonly page: Page,
    readonly origin: string,
  ) {
    page.setDefaultTimeout(60_000);
    page.on("pageerror", (error) => this.faults.push(error.message));
    page.on("console", (line) => line.text().includes("Content Security Policy") && this.faults.push(line.text()));
  }

  /** Opens the explorer of the node at an address. */
  static async of(origin: string): Promise<Visitor> {
    const browser = await chromium.launch({
      executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
      args: ["--disable-gpu", "--disable-quic", "--disable-sync"],
    });
    const visitor = new Visitor(browser, await browser.newPage({ viewport: { width: 1280, height: 800 } }), origin);
    await visitor.page.goto(origin);
    return visitor;
  }

  /** Closes the browser, and fails if the page threw anything. */
  async leave(): Promise<void> {
    await this.browser.close();
    assert.deepEqual(this.faults, []);
  }

  /** Follows a link to a place, such as "account/hb1…". */
  async open(place: string): Promise<void> {
    await this.page.goto(`${this.origin}/#/${place}`);
  }

  /** Types a search, as a user does. */
  async search(text: string): Promise<void> {
    await this.page.getByRole("searchbox", { name: "Search" }).fill(text);
    await this.page.keyboard.press("Enter");
  }

  card(name: string | RegExp): Locator {
    return this.page.getByRole("region", { name, exact: true });
  }

  heading(name: string): Locator {
    return this.page.getByRole("heading", { name, exact: true });
  }

  notice(hasText: string | RegExp): Locator {
    return this.page.getByRole("status").filter({ hasText });
  }

  /** The first row of a card that has some text. */
  row(within: string | RegExp, hasText: string | RegExp): Locator {
    return this.card(within).locator("tbody tr").filter({ hasText }).first();
  }

  /** Returns the amounts in a card's table, once it has rows, without those of rows that have some text. */
  async amountsIn(name: string, except?: string | RegExp): Promise<number[]> {
    const rows = this.card(name).locator("tbody tr");
    await rows.first().waitFor();
    const cells = await (except ? rows.filter({ hasNotText: except }) : rows)
      .locator('td.number:not([data-head="Balance"]:not(:last-child))')
      .allInnerTexts();
    return cells.filter(Boolean).map((text) => Number.parseInt(text.replaceAll(",", ""), 10));
  }

  /** Runs a check at a phone's width. */
  async onPhone(check: () => Promise<unknown>): Promise<void> {
    await this.page.setViewportSize({ width: 360, height: 800 });
    await check();
    await this.page.setViewportSize({ width: 1280, height: 800 });
  }

  /** Saves the page in screenshots/, narrow and dark and then wide and light, and checks that nothing is cut off. */
  async photograph(name: string): Promise<void> {
    const take = async (width: number, colorScheme: "dark" | "light") => {
      await this.page.emulateMedia({ colorScheme });
      await this.page.screenshot({ path: `screenshots/${name}-${width}.png`, fullPage: true });
      const fits = await this.page.evaluate(() => document.documentElement.scrollWidth <= innerWidth);
      assert.ok(fits, `${name} is wider than ${width} px`);
    };
    await this.onPhone(async () => {
      await take(360, "dark");
      const cutOff = await this.page
        .locator(".scroll, td, td *, dd, .tile, .number")
        .evaluateAll((boxes) =>
          boxes
            .filter((box) => box.scrollWidth > box.clientWidth + 1 && box.checkVisibility())
            .map((box) => box.textContent),
        );
      assert.deepEqual(cutOff, [], `${name} is cut off on a phone`);
    });
    await take(1280, "light");
  }
}
