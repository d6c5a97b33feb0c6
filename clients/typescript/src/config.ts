import { readFileSync } from "node:fs";
import { dirname, resolve } from "node:path";

import { buildArrayChecker, buildMapChecker, buildObjectChecker, checkNumber, checkString } from "./type-check.js";

/** The contents of client.json. */
export interface ClientConfig {
  sites: Record<string, string[]>;
  ca_file: string;
  /** The CA's certificate revocation list. */
  crl_file?: string;
  token: string;
  home_site?: string;
  office?: string;
}

export const checkClientConfig = buildObjectChecker({
  version: checkNumber,
  sites: buildMapChecker(buildArrayChecker(checkString)),
  ca_file: checkString,
  crl_file: checkString,
  token: checkString,
  home_site: checkString,
  office: checkString,
});

/** A relative `ca_file` or `crl_file` is resolved against the directory of `path`. */
export function readClientConfig(path: string): ClientConfig {
  const config = JSON.parse(new TextDecoder().decode(readFileSync(path))) as Partial<ClientConfig>;
  const { sites, ca_file, token } = config;
  if (!sites || !ca_file || !token) throw new Error(`${path}: sites, ca_file and token are required`);
  if (config.crl_file) config.crl_file = resolve(dirname(path), config.crl_file);
  return { ...config, sites, token, ca_file: resolve(dirname(path), ca_file) };
}
