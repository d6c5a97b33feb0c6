// Usage: node run.js [--fix-format] FILE...
// Lints Python files and checks their format with ruff.toml. Debian 12 has no ruff package, and the npm
// package is a library without a command line.

import { readFileSync, writeFileSync } from "node:fs";

import { PositionEncoding, Workspace } from "@astral-sh/ruff-wasm-nodejs";
import { parse } from "smol-toml";

const settings = parse(readFileSync(new URL("../../ruff.toml", import.meta.url), "utf8"));
const workspace = new Workspace(settings, PositionEncoding.Utf16);
const shouldFixFormat = process.argv[2] === "--fix-format";

function reportProblem(message) {
  console.error(message);
  process.exitCode = 1;
}

for (const path of process.argv.slice(shouldFixFormat ? 3 : 2)) {
  const source = readFileSync(path, "utf8");
  const formatted = workspace.format(source);
  if (shouldFixFormat) {
    if (formatted !== source) writeFileSync(path, formatted);
    continue;
  }
  if (formatted !== source) reportProblem(`${path}: not formatted; run make format`);
  for (const { start_location, code, message } of workspace.check(source)) {
    reportProblem(`${path}:${start_location.row}: ${code} ${message}`);
  }
}
