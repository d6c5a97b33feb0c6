// Drives the dashboard of a lab cluster in headless Chromium. twinstore and twinstore-lab must be on PATH.
// CHROMIUM overrides the browser's path. With SCREENSHOT_DIRECTORY, each state is saved there.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { chromium } from "playwright-core";

const TIMEOUT_MS = 120_000;
const DESKTOP = { width: 1200, height: 700 };
const PHONE = { width: 360, height: 700 };
const BROWSER_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"];

const directory = mkdtempSync(join(tmpdir(), "twinstore-dashboard-"));
const labDirectory = join(directory, "lab");
const configPath = join(labDirectory, "client.json");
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
 * Applies `fault` to the nodes of `site`, and not to its controllers.
 * @param {string} fault
 * @param {string} site
 */
function injectNodeFaults(fault, site) {
  for (const number of [1, 2, 3]) runLab("fault", fault, `node:${site}-0${number}`);
}

/** @param {...string} commandArguments */
const runCommand = (...commandArguments) =>
  execFileSync("twinstore", commandArguments, { encoding: "utf8", env: { ...process.env, TWINSTORE_CONFIG: configPath } });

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

/** @param {string} selector */
const getText = (selector) => page.locator(selector).innerText();

/** @param {string} label */
const getCounterCell = (label) => page.locator("#requests tr", { hasText: label }).locator("td").nth(1);

/** @param {string} label */
const waitForPositiveRate = (label) => getCounterCell(label).filter({ hasText: /[1-9]/ }).waitFor();

/** Returns once the page has shown two more polls. */
async function waitForRefreshes() {
  for (let count = 0; count < 2; ++count) await page.locator("#connection", { hasNotText: await getText("#connection") }).waitFor();
}

/**
 * Sends counter requests to the page's node while `action` runs.
 * @param {string} method Of RecordService.
 * @param {object} data
 * @param {() => Promise<unknown>} action
 * @param {Record<string, string>} otherHeaders
 */
async function runWithRequests(method, data, action, otherHeaders = {}) {
  const headers = { Authorization: `Bearer ${config.token}`, "Connect-Timeout-Ms": "1000", ...otherHeaders };
  let isDone = false;
  const sendRequests = async () => {
    for (; !isDone; await sleep(20)) await page.request.post(`${config.sites.south[0]}/twinstore.v1.RecordService/${method}`, { headers, data });
  };
  await Promise.all([sendRequests(), action().finally(() => (isDone = true))]);
}

/**
 * Shows the page with edited replies of GetStatistics while `action` runs.
 * @param {(statistics: import("../format.js").Message) => void} editStatistics
 * @param {() => Promise<unknown>} action
 */
async function runWithStatistics(editStatistics, action) {
  await page.route("**/GetStatistics", async (route) => {
    const json = await (await route.fetch()).json();
    editStatistics(json);
    await route.fulfill({ json });
  });
  await action().finally(() => page.unrouteAll({ behavior: "wait" }));
}

/** @param {string} text Holds a time as the page shows it. */
const parseFirstTime = (text) => Date.parse(/\d{4}-\d\d-\d\d \d\d:\d\d:\d\d/.exec(text)?.[0].replace(" ", "T") + "Z");

before(async () => {
  runLab("up", "--nodes-per-site", "3", "--disk-mode", "modelled", "--volumes", "8");
  config = JSON.parse(readFileSync(configPath, "utf8"));
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: BROWSER_ARGUMENTS });
  // The browser does not know the lab's CA. Its time zone differs from UTC.
  page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: DESKTOP, hasTouch: true, timezoneId: "America/Chicago" });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => pageErrors.push(error.message));
  await page.goto(config.sites.south[0]);
});

afterEach(() => assert.deepEqual(pageErrors.splice(0), []));

after(async () => {
  await browser?.close();
  runLab("down", "--destroy");
  rmSync(directory, { recursive: true });
});

test("a wrong token shows the cause and no data", async () => {
  await signIn("wrong");
  await waitForText("#connection", /Sign-in failed.*token/i);
  assert.equal(await page.locator("main").isVisible(), false);
});

test("a token in curly quotes is refused, and the form stays", async () => {
  await signIn(`“${config.token}”`);
  await waitForText("#connection", 'The token contains "“"');
  assert.equal(await page.locator("#sign-in").isVisible(), true);
  await page.reload();
  await page.locator("#sign-in").waitFor();
});

test("signing out removes the token and the data", async () => {
  await signIn(config.token);
  await waitForText("#health", "ok");
  await page.getByRole("button", { name: "Sign out" }).click();
  assert.doesNotMatch((await page.locator("body").textContent()) ?? "", /north/);
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  await page.reload();
  await page.locator("#sign-in").waitFor();
});

test("a token with a prefix is told why it sees no events", async () => {
  await signIn(runCommand("token", "create", "office", "--role", "reader", "--prefix", "north/").trim());
  await waitForText("#incidents .note", /could not be read: .*prefix/);
  assert.doesNotMatch(await getText("body"), /No quorum|No incident|All 0 events|nodes sent figures/);
  await page.getByRole("button", { name: "Sign out" }).click();
});

test("a monitor token sees status, statistics and events", async () => {
  await signIn(runCommand("token", "create", "wallboard", "--role", "monitor").trim());
  await waitForText("#health", "ok");
  await runWithRequests("Get", { keys: ["south/a"] }, () => waitForPositiveRate("Succeeded/s"));
  await page.locator(".events li", { hasText: "CLUSTER_CREATED" }).waitFor({ state: "attached" });
  assert.doesNotMatch(await getText("body"), /could not be read/);
  await page.getByRole("button", { name: "Sign out" }).click();
});

test("the office and key of a load are named as text, and a monitor token sees no key", async () => {
  const office = "<img src=x onerror=alert(1)>";
  const key = `south/{c1042}/<script>alert(1)</script>\u202e${"x".repeat(300)}`;
  const data = { conditions: [{ key, version: "1" }] };
  const monitorToken = runCommand("token", "create", "load-wallboard", "--role", "monitor").trim();
  await signIn(config.token);
  await runWithRequests("Commit", data, async () => {
    await waitForText("#offices tr", office);
    await waitForText("#offices p", /commits\/s, 100% with a failed condition/);
    await waitForText("#requests .note", /commits\/s fail their condition/);
    for (const list of ["contended", "hot"]) await waitForText(`#keys [data-key=${list}] tr`, key);
    runLab("fault", "delay", "site:south", "--latency-ms", "60");
    await page.locator("#slow-requests li", { hasText: key }).first().waitFor({ state: "attached" });
    runLab("fault", "heal", "all");
    await page.locator("#slow-requests summary").click();
    await waitForText("#slow-requests li", /queue \d+, lock \d+ \(volume [1-9]\d*\), commit \d+/);
    await saveScreenshot("load");
    assert.equal(await page.locator("main img, main script").count(), 0);
    for (const viewport of [PHONE, DESKTOP]) {
      await page.setViewportSize(viewport);
      assert.ok((await page.evaluate(() => document.documentElement.scrollWidth)) <= viewport.width);
      const lineCounts = await page.locator("#keys tr > :not(:first-child)").evaluateAll((cells) =>
        cells.map((cell) => {
          const range = document.createRange();
          range.selectNodeContents(cell);
          return range.getClientRects().length;
        }),
      );
      assert.equal(Math.max(...lineCounts), 1, "a long key breaks the other columns");
    }
    await page.getByRole("button", { name: "Sign out" }).click();
    await signIn(monitorToken);
    await waitForText("#keys [data-key=contended] tr", "a key of south");
    await waitForText("#keyspaces tr", "south");
    assert.doesNotMatch(await page.content(), /c1042/);
  }, { "Twinstore-Office": office });
  await page.getByRole("button", { name: "Sign out" }).click();
});

test("a healthy cluster shows its service, disks, copies, latency and versions", async () => {
  await signIn(config.token);
  await waitForText("#health", "ok");
  await waitForText("#service", "Counters are being served");
  await waitForText("#rebuild", "96 of 96 copies are healthy");
  await waitForText("#readiness", "north could carry everything");
  assert.equal(await page.locator(".disk.up").count(), 12);
  assert.equal(await page.locator("#sign-in").isVisible(), false);
  const version = runCommand("--version").trim().split(" ")[1];
  assert.equal(await page.locator("#nodes td", { hasText: version }).count(), 6);
  assert.equal(await page.locator("#link td", { hasText: version }).count(), 5);
  await runWithRequests("Get", { keys: ["south/a"] }, () => waitForPositiveRate("p99 at best"));
  await saveScreenshot("healthy");
});

test("failover is not ready if no site could carry the load", async () => {
  await waitForText("#readiness h2", "Failover: ready");
  const readiness = ["north", "south"].map((site) => ({ site, obstacles: ["counters would need 140% of its CPU"] }));
  await runWithStatistics(
    (statistics) => Object.assign(statistics, { readiness }),
    async () => {
      await waitForText("#readiness", "south cannot take over: counters would need 140%");
      assert.equal(await page.locator("#readiness h2").textContent(), "Failover: not ready");
    },
  );
});

test("counters that are far slower than at best need attention", async () => {
  let requestCount = 0;
  await runWithStatistics(
    ({ nodes, latencyBoundsMs }) => {
      requestCount += 100;
      const createCounts = (/** @type {number} */ boundMs) => [...latencyBoundsMs, Infinity].map((bound) => (bound === boundMs ? requestCount : 0));
      for (const node of nodes) Object.assign(node.priorities[0], { latencyCounts: createCounts(500), baselineLatencyCounts: createCounts(8) });
    },
    async () => {
      await waitForText("#findings li", "Half of the counter requests take over 200 ms, against at most 8 ms at best.");
      assert.equal(await getCounterCell("p99 at best").innerText(), "≤ 8");
    },
  );
  await page.reload();
});

test("slow commits among fast reads need attention", async () => {
  const commit = { transactionId: "slow", mutations: [{ key: "north/slow", put: { text: "" } }], conditions: [{ key: "north/slow", version: "1" }], attempt: 0 };
  const headers = { Authorization: `Bearer ${config.token}` };
  const sendCommits = async () => {
    const finding = page.locator("#findings li", { hasText: /of the counter requests take over/ });
    for (const deadline = Date.now() + TIMEOUT_MS; !(await finding.isVisible()); ++commit.attempt) {
      assert.ok(Date.now() < deadline, "the page does not name the slow commits");
      await page.request.post(`${config.sites.south[0]}/twinstore.v1.RecordService/Commit`, { headers, data: commit });
    }
  };
  runLab("fault", "slow", "link", "--link-rtt-ms", "200");
  // The real baseline depends on how busy the machine is.
  await runWithStatistics(
    ({ nodes, latencyBoundsMs }) => {
      for (const node of nodes) node.priorities[0].baselineLatencyCounts = [...latencyBoundsMs, Infinity].map((bound) => Number(bound === 8));
    },
    () => runWithRequests("Get", { keys: ["south/a"] }, sendCommits),
  ).finally(() => runLab("fault", "heal", "link"));
  await waitForText("#health", "ok");
});

test("figures of some nodes are not called the cluster's", async () => {
  await runWithStatistics(
    (statistics) => {
      statistics.nodes.length = 3;
      Object.assign(statistics.load, { commitsPerSecond: 0, hotKeys: [] });
    },
    async () => {
      await waitForText("#offices", "No commits on the 3 of 6 nodes that answer");
      await waitForText("#keys", "No key was used on the 3 of 6 nodes that answer");
    },
  );
});

test("an empty bar is dark in dark mode", async () => {
  await page.emulateMedia({ colorScheme: "dark" });
  const image = (await page.locator("#copies progress[value='0']").first().screenshot()).toString("base64");
  await page.emulateMedia({ colorScheme: "light" });
  const brightness = await page.evaluate(async (data) => {
    const bitmap = await createImageBitmap(new Blob([Uint8Array.from(atob(data), (character) => character.charCodeAt(0))]));
    const context = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(bitmap.width, bitmap.height).getContext("2d"));
    context.drawImage(bitmap, 0, 0);
    return Math.max(...context.getImageData(bitmap.width / 2, bitmap.height / 2, 1, 1).data.slice(0, 3));
  }, image);
  assert.ok(brightness < 100, `the brightness is ${brightness}`);
});

test("splits are no incidents", async () => {
  const events = ["WINNER_SET", "VOLUMES_SPLIT"].map((code) => ({ code, message: code, mapRevision: "1", timeMicros: "1" }));
  await page.route("**/ListEvents", (route) => route.fulfill({ json: { events } }));
  await waitForText("#incidents li", "WINNER_SET");
  assert.doesNotMatch(await getText("#incidents"), /VOLUMES_SPLIT/);
  await page.unrouteAll({ behavior: "wait" });
  await page.reload();
});

test("invalid requests are errors, not traffic", async () => {
  await runWithRequests("Get", { keys: [] }, async () => {
    await waitForPositiveRate("Invalid/s");
    await getCounterCell("Error rate").filter({ hasText: "100%" }).waitFor();
    assert.equal(await getCounterCell("Succeeded/s").innerText(), "0");
  });
});

test("times are in UTC, and say so", async () => {
  await page.locator("#events summary").click();
  const time = await page.locator("#events time").last().innerText();
  assert.match(time, /^\d{4}-\d\d-\d\d \d\d:\d\d:\d\d UTC$/);
  assert.ok(runCommand("events").includes(time.replace(" UTC", "")));
  assert.match(await getText("#connection"), / UTC$/);
});

test("a selection and an opened list survive refreshes and new events", async () => {
  await page.locator("#events li div").last().selectText();
  runLab("fault", "fail", "disk:north-01-d01");
  await waitForText("#events", "DISKS_FAILED");
  await waitForRefreshes();
  assert.equal(await page.evaluate(() => getSelection()?.toString()), "Created a cluster of 6 nodes");
  assert.equal(await page.locator("#events li").first().isVisible(), true);
  await page.locator("#events summary").click();
});

test("a failed disk shows its reason and next step without a pointer", async () => {
  await waitForText("#findings li", /DISKS_FAILED.*north-01-d01.*Next: .*twinstore disk replace/);
  await waitForText(".disk-details", "No volume depends on it. Run twinstore disk replace north-01-d01");
  const { reason } = JSON.parse(runCommand("disk", "list", "--json")).disks[0];
  assert.notEqual(reason, "");
  await page.getByRole("button", { name: "north-02-d01: up" }).tap();
  await waitForText(".disk-details", "north-02-d01 is up");
  await page.getByRole("button", { name: "north-01-d01: failed" }).focus();
  await waitForRefreshes();
  await page.keyboard.press("Enter");
  assert.ok((await getText(".disk-details")).includes(`north-01-d01 is failed: ${reason}`));
  await saveScreenshot("failed-disk");
});

test("a site with failed disks cannot take over, and every affected volume is listed", async () => {
  runLab("fault", "fail", "site:north");
  await waitForText("#readiness", "north cannot take over: it has no confirmed in-sync copy of 24 of 24 volumes");
  await waitForText("#rebuild", "None is running");
  await waitForText("#commit-logs", "Commit logs: 0 of 6 healthy · 6 degraded");
  const finding = page.locator("#findings li", { hasText: "VOLUMES_DEGRADED" });
  await finding.getByText("All 24").click();
  assert.equal((await finding.locator("details p").innerText()).split(", ").length, 24);
  /** @type {{name: string, volumes: number[], commitLogs: number[]}[]} */
  const disks = JSON.parse(runCommand("disk", "list", "--json")).disks;
  const disk = disks.reduce((left, right) => (left.volumes.length > right.volumes.length ? left : right));
  assert.ok(disk.volumes.length > 8);
  await page.getByRole("button", { name: `${disk.name}: failed` }).click();
  const commitLogs = disk.commitLogs.length > 0 ? `Commit logs that list it (${disk.commitLogs.length}): ${disk.commitLogs.join(", ")}` : "";
  await waitForText(".disk-details", `: ${disk.volumes.join(", ")}${commitLogs}Next: Keep its data`);
  runLab("fault", "heal", "site:north");
  await page.locator(".disk.failed").first().waitFor({ state: "detached" });
  await waitForText("#health", "ok");
});

test("a cut link is named", async () => {
  runLab("fault", "cut", "link");
  await waitForText("#findings li", /LINK_DOWN.*Restore the link/);
  await waitForText("#link", "The sites cannot reach each other");
  await waitForText("#incidents", "LINK_DOWN");
  await saveScreenshot("cut-link");
  runLab("fault", "heal", "link");
  await waitForText("#health", "ok");
});

test("a lost site shows the reduced redundancy", async () => {
  const rows = Array.from({ length: 1000 }, (_, index) => `state/${index},${randomBytes(10_000).toString("hex")}\n`);
  writeFileSync(join(directory, "records.csv"), `key,value\n${rows.join("")}`);
  runCommand("import", join(directory, "records.csv"));
  runLab("fault", "kill", "site:north");
  await waitForText("#findings li", "SITE_DOWN");
  await waitForText("#link", "south serves for both");
  await waitForText("#events", "WINNER_SET");
  await waitForText("#rebuild", "48 of 96 copies are healthy");
  await waitForText("#site-loss", /Site north is down.*not caught up/);
  await waitForText("#service", "Counters are being served");
  assert.equal(await page.locator("#findings li", { hasText: "LINK_DOWN" }).count(), 0);
  await saveScreenshot("lost-site");
});

test("a phone shows service and readiness on the first screen, and whole event texts", async () => {
  await page.setViewportSize(PHONE);
  await page.locator("#events summary").click();
  await page.locator("#nodes summary").click();
  await page.evaluate(() => scrollTo(0, 0));
  for (const selector of ["#service", "#readiness", "#rebuild"]) {
    const box = await page.locator(selector).boundingBox();
    assert.ok(box && box.y + box.height <= PHONE.height, selector);
  }
  const overflowing = await page.evaluate(() =>
    [...document.querySelectorAll("body *")].filter((element) => element.getBoundingClientRect().right > innerWidth).map((element) => element.outerHTML),
  );
  assert.deepEqual(overflowing, []);
  await saveScreenshot("phone");
  await page.setViewportSize(DESKTOP);
});

test("a rebuild shows its bytes and time left, and the earlier latency to a new visitor", async () => {
  runLab("fault", "wipe", "site:north");
  runLab("fault", "slow", "link", "--link-mbit", "2");
  runLab("fault", "start", "site:north");
  await page.reload();
  await waitForText("#rebuild", /[\d.]+ [kM]B left, about \d+ (s|min)/);
  assert.match(await getCounterCell("p99 at best").innerText(), /\d/);
  assert.match(await getText("#readiness"), /north cannot take over/);
  await saveScreenshot("rebuild");
  runLab("fault", "heal", "link");
  await waitForText("#health", "ok");
  await waitForText("#rebuild", "96 of 96 copies are healthy");
});

test("a visitor after the incident sees the site's loss", async () => {
  for (let index = 0; index < 10; ++index) runCommand("token", "create", `reader-${index}`, "--role", "reader");
  await page.reload();
  await waitForText("#site-loss", /UTC: Site north is down.*It caught up \d+ (s|min) later/);
  await waitForText("#incidents li", "Site north is down");
});

test("a controller outage leaves events, and unknown copies are not zero", async () => {
  runLab("fault", "kill", "controller:witness");
  await waitForText("#incidents li", /CONTROLLERS_DOWN.*witness/);
  for (const name of ["north-c1", "north-c2"]) runLab("fault", "kill", `controller:${name}`);
  await waitForText("#findings li", /NO_CONTROLLER_QUORUM.*twinstore controller recover/);
  await waitForText("#rebuild", "unknown without a quorum");
  await waitForText("#service", "Counters are being served");
  assert.deepEqual(await page.locator("#copies td").allInnerTexts(), ["unknown", "", "24"]);
  await waitForText("#link", /south-c1no vote.*south-c2no vote/);
  assert.equal(await page.locator("#link .down").count(), 0);
  await saveScreenshot("no-quorum");
});

test("an outage shows that counters are not served, and their failures", async () => {
  runLab("fault", "kill", "site:north");
  await waitForText("#service", "Counters are not being served");
  await runWithRequests("Get", { keys: ["south/a"] }, () => waitForPositiveRate("Failed/s"));
  assert.equal(await getCounterCell("Error rate").innerText(), "100%");
  await saveScreenshot("outage");
  runLab("fault", "start", "all");
  await waitForText("#health", "ok");
  await waitForText("#incidents li", "CONTROLLER_QUORUM_RESTORED");
});

test("the history shows the lost quorum, and the counters that failed without it", async () => {
  await waitForText("#incidents li", /CONTROLLER_QUORUM_RESTORED.*(had no quorum from .* UTC|lost their quorum)/);
  await waitForText("#incidents li", /COUNTERS_FAILED.*At least \d+ counter requests were refused or failed from .* UTC/);
});

test("a site that starts late after a blackout is not lost at the return", async () => {
  const revision = Number(JSON.parse(runCommand("status", "--json")).mapRevision);
  runLab("fault", "power-loss", "all");
  const blackoutTime = Date.now();
  await waitForText("#health", "unknown");
  for (const name of ["witness", "north-c1", "north-c2", "south-c1", "south-c2"]) runLab("fault", "start", `controller:${name}`);
  // The page shows a single time for a loss that is found within 10 s.
  await sleep(11_000);
  injectNodeFaults("start", "south");
  await waitForText("#site-loss", /found at .* UTC; the site was last seen working at .*Site north is down/);
  assert.ok(parseFirstTime((await getText("#site-loss")).split("last seen")[1]) <= blackoutTime);
  assert.match(await getText("#site-loss"), /served no counter from its loss until now/);
  runLab("fault", "start", "all");
  await waitForText("#health", "ok");
  await waitForText("#site-loss", "It caught up at");
  const keys = await page.locator("#incidents li").evaluateAll((items) => items.map((item) => item.getAttribute("data-key") ?? ""));
  const outage = keys.filter((key) => parseInt(key) > revision && key.includes("CONTROLLER_QUORUM_RESTORED")).at(-1) ?? "";
  assert.match(outage, /lost their quorum.*Nothing is recorded from/);
  assert.ok(parseFirstTime(outage) <= blackoutTime);
});

test("a site that is lost while the witness is down is recorded", async () => {
  runLab("fault", "kill", "controller:witness");
  runLab("fault", "kill", "site:north");
  await waitForText("#service", "Counters are not being served");
  // Shorter incidents are not recorded.
  await sleep(3000);
  runLab("fault", "start", "all");
  await waitForText("#health", "ok");
  await waitForText("#incidents li:nth-child(-n+20)", /SITE_UNREACHABLE.*Site north was down or cut off from site south at least from/);
});

test("a change of configuration or a cut link calls no disk missing", async () => {
  const status = JSON.parse(runCommand("status", "--json"));
  Object.assign(status.summary, { degradedCount: 1, syncingReplicaCount: 0, repair: undefined });
  await page.route("**/GetStatus", (route) => route.fulfill({ json: status }));
  await waitForText("#rebuild", "None is running");
  const changeText = await getText("#rebuild");
  status.linkState = "COMPONENT_STATE_DOWN";
  await waitForText("#link", "The sites cannot reach each other");
  const cutText = await getText("#rebuild");
  await page.unroute("**/GetStatus");
  assert.doesNotMatch(changeText, /missing/);
  assert.match(cutText, /None is running: it needs the link/);
});

test("a restarted rebuild shows a fitting time or none", async () => {
  await waitForText("#link", "Queueing");
  injectNodeFaults("kill", "north");
  await waitForText("#link", "south serves for both");
  injectNodeFaults("wipe", "north");
  runLab("fault", "slow", "link", "--link-mbit", "2");
  injectNodeFaults("start", "north");
  await waitForText("#rebuild", "B left");
  injectNodeFaults("kill", "north");
  await waitForText("#link", "south serves for both");
  injectNodeFaults("start", "north");
  await waitForText("#rebuild", /B left, about/);
  // The link needs about 1 min for all records.
  assert.match(await getText("#rebuild"), /B left, (time not yet known|about (\d+ s|[12]?\d min))/);
});

test("the loss of the site that served for both is named", async () => {
  await page.goto(config.sites.north[0]);
  await signIn(config.token);
  await waitForText("#link", "Queueing");
  await waitForText("#site-loss", "Site north is down");
  injectNodeFaults("power-loss", "south");
  try {
    await waitForText("#site-loss", "Site south is down");
    assert.doesNotMatch(await getText("#link"), /south serves for both/);
  } finally {
    runLab("fault", "heal", "link");
    injectNodeFaults("start", "south");
    await waitForText("#health", "ok");
    await page.goto(config.sites.south[0]);
  }
  await waitForText("#health", "ok");
});

test("a suspended site's disks are not called missing", async () => {
  runCommand("site", "suspend", "north");
  await waitForText("#rebuild", "mirroring to north is suspended");
  assert.doesNotMatch(await getText("#rebuild"), /missing disks/);
  runCommand("site", "resume", "north");
  await waitForText("#health", "ok");
});

test("markup in a message stays text, and a node's link is only HTTPS", async () => {
  const markup = "<img src=x><b>text</b>";
  const status = JSON.parse(runCommand("status", "--json"));
  status.findings = [{ code: "DISKS_FAILED", message: markup, action: `\`${markup}\``, names: [] }];
  status.nodes[0].clientUrl = "javascript:void(0)";
  await page.route("**/GetStatus", (route) => route.fulfill({ json: status }));
  await waitForText("#findings li", `${markup}Next: ${markup}`);
  assert.equal(await page.locator("img, a:not([href^='https://'])").count(), 0);
  await page.unroute("**/GetStatus");
  await page.locator("#findings li", { hasText: markup }).waitFor({ state: "detached" });
});

test("the page of a lost node drops its figures, and links to the other nodes", async () => {
  runLab("fault", "kill", "node:south-01");
  await waitForText("#connection", "No current data");
  await waitForText("#health", "unknown");
  assert.doesNotMatch(await getText("body"), /healthy|being served/);
  assert.equal(await page.locator("#other-nodes a").count(), 5);
  await saveScreenshot("lost-node");
  await page.getByRole("link", { name: "south-02" }).click();
  await signIn(config.token);
  await waitForText("#findings li", /NODES_DOWN.*south-01/);
});

test("the wait for a dead node is not called copying", async () => {
  await waitForText("#rebuild", /Waiting up to ten minutes for the missing disks to return.*\d+ replacements take only new writes/);
  assert.doesNotMatch(await getText("#rebuild"), /starting|syncing/);
  assert.match(spawnSync("twinstore", ["status", "--config", configPath], { encoding: "utf8" }).stdout, /Repair: +0 copies syncing; \d+ replacements/);
});
