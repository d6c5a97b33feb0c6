// Drives the dashboard of a lab cluster in headless Chromium. twinstore and twinstore-lab must be on PATH.
// CHROMIUM overrides the browser's path. With SCREENSHOT_DIRECTORY, each state is saved there.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { chromium } from "playwright-core";

const TIMEOUT_MS = 120_000;
const BROWSER_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"];

const directory = mkdtempSync(join(tmpdir(), "twinstore-dashboard-"));
const labDirectory = join(directory, "lab");
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("playwright-core").Page} */
let page;
/** @type {{token: string, sites: Record<string, string[]>}} */
let config;
/** @type {string[]} */
const pageErrors = [];

/** @param {...string} commandArguments */
const runLab = (...commandArguments) => execFileSync("twinstore-lab", [...commandArguments, "--dir", labDirectory]);

/**
 * @param {string} selector
 * @param {string | RegExp} hasText
 */
const waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/** @param {string} name */
async function saveScreenshot(name) {
  const outputDirectory = process.env.SCREENSHOT_DIRECTORY;
  if (outputDirectory) await page.screenshot({ path: join(outputDirectory, `${name}.png`), fullPage: true });
}

/** @param {string} token */
async function signIn(token) {
  await page.getByLabel("Access token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

before(async () => {
  runLab("up", "--nodes-per-site", "3", "--disk-mode", "modelled", "--volumes", "8");
  config = JSON.parse(readFileSync(join(labDirectory, "client.json"), "utf8"));
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: BROWSER_ARGUMENTS });
  // The browser does not know the lab's CA.
  page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 1200, height: 700 } });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => pageErrors.push(error.message));
  await page.goto(config.sites.south[0]);
});

after(async () => {
  await browser?.close();
  runLab("down", "--destroy");
  rmSync(directory, { recursive: true });
});

test("a wrong token shows the cause and no data", async () => {
  await signIn("wrong");
  await waitForText("#connection", /token/i);
  assert.equal(await page.locator("main").isVisible(), false);
});

test("a healthy cluster shows every disk and copy", async () => {
  await signIn(config.token);
  await waitForText("#health", "ok");
  await waitForText("#rebuild", "96 of 96 copies are healthy");
  assert.equal(await page.locator(".disk.up").count(), 12);
  assert.equal(await page.locator("#sign-in").isVisible(), false);
  await saveScreenshot("healthy");
});

test("a failed disk is marked and named", async () => {
  runLab("fault", "fail", "disk:north-01-d01");
  await waitForText("#findings li", /DISKS_FAILED.*north-01-d01/);
  assert.match((await page.locator(".disk.failed").getAttribute("title")) ?? "", /^north-01-d01: failed/);
  runLab("fault", "heal", "disk:north-01-d01");
  await page.locator(".disk.failed").waitFor({ state: "detached" });
  await waitForText("#health", "ok");
});

test("a lost site shows the reduced redundancy, and its rebuild restores it", async () => {
  runLab("fault", "kill", "site:north");
  await waitForText("#findings li", "SITE_DOWN");
  await waitForText("#sites", "south serves for both");
  await waitForText("#rebuild", "48 of 96 copies are healthy");
  await waitForText("#events", "WINNER_SET");
  await saveScreenshot("failed");
  runLab("fault", "wipe", "site:north");
  runLab("fault", "start", "site:north");
  await waitForText("#health", "ok");
  await waitForText("#rebuild", "96 of 96 copies are healthy");
});

test("markup in a message stays text", async () => {
  const message = "<img src=x><b>text</b>";
  await page.route("**/GetStatus", (route) =>
    route.fulfill({ json: { findings: [{ code: "DISKS_FAILED", message }] } }),
  );
  await waitForText("#findings li", message);
  assert.equal(await page.locator("#findings img").count(), 0);
  await page.unroute("**/GetStatus");
});

test("a narrow screen needs no horizontal scrolling", async () => {
  await waitForText("#health", "ok");
  await page.setViewportSize({ width: 360, height: 700 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
  await saveScreenshot("narrow");
});

test("old data is never shown as healthy after the node stops", async () => {
  runLab("fault", "kill", "node:south-01");
  await waitForText("#connection", "No current data");
  await waitForText("#health", "unknown");
  assert.equal(await page.locator("main").getAttribute("class"), "stale");
  assert.deepEqual(pageErrors, []);
});
