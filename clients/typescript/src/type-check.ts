// Checks arguments at run time, because a JavaScript caller has no compiler. The protobuf library ignores unknown
// fields and converts values, so a misspelled prefix would select every record.

import { type DescField, type DescMessage, ScalarType } from "@bufbuild/protobuf";
import { Code } from "@connectrpc/connect";

import { createRefusal } from "./errors.js";

/** Throws Code.InvalidArgument, with `path` in the message, unless `value` has some type. */
export type Checker = (value: unknown, path: string) => void;

function refuseValue(value: unknown, path: string, expected: string): never {
  const type = value === null ? "null" : typeof value === "object" ? (value.constructor?.name ?? "Object") : typeof value;
  throw createRefusal(`${path} has type ${type}; expected ${expected}`, Code.InvalidArgument);
}

function buildChecker(expected: string, isMatch: (value: unknown) => boolean): Checker {
  return (value, path) => void (isMatch(value) || refuseValue(value, path, expected));
}

export const checkBoolean = buildChecker("a boolean", (value) => typeof value === "boolean");
export const checkFunction = buildChecker("a function", (value) => typeof value === "function");
export const checkNumber = buildChecker("a number", (value) => typeof value === "number" && !Number.isNaN(value));
export const checkInteger = buildChecker("an integer", Number.isSafeInteger);
export const checkBigInteger = buildChecker("a bigint", (value) => typeof value === "bigint" || Number.isSafeInteger(value));
const checkBytes = buildChecker("a Uint8Array", (value) => value instanceof Uint8Array);

export const checkString: Checker = (value, path) => {
  if (typeof value !== "string") refuseValue(value, path, "a string");
  // The UTF-8 encoder would replace it with U+FFFD.
  if (/\p{Surrogate}/u.test(value)) {
    throw createRefusal(`${path} has a lone surrogate; expected well-formed Unicode`, Code.InvalidArgument);
  }
};

/** A record's value, as Transaction.put takes it. */
export const checkValue: Checker = (value, path) => {
  if (typeof value === "string") checkString(value, path);
  else if (typeof value !== "bigint" && !(value instanceof Uint8Array)) refuseValue(value, path, "a string, a Uint8Array or a bigint");
};

export function buildChoiceChecker(choices: unknown[]): Checker {
  return buildChecker(`one of ${choices.map(String).join(", ")}`, (value) => choices.includes(value));
}

export function buildArrayChecker(checkItem: Checker): Checker {
  return (value, path) => {
    if (!Array.isArray(value)) refuseValue(value, path, "an array");
    for (const [index, item] of value.entries()) checkItem(item, `${path}.${index}`);
  };
}

/** Refuses an array, a Map, a Promise and the like, whose own properties would pass for an empty object. */
function getEntries(value: unknown, path: string): [string, unknown][] {
  if (Object.prototype.toString.call(value) !== "[object Object]") refuseValue(value, path, "an object");
  return Object.entries(value as object);
}

export function buildMapChecker(checkMember: Checker): Checker {
  return (value, path) => getEntries(value, path).forEach(([key, member]) => checkMember(member, `${path}.${key}`));
}

/** Each property may be absent or undefined. */
export function buildObjectChecker(checkers: Record<string, Checker>): Checker {
  return (value, path) => {
    for (const [name, member] of getEntries(value, path)) {
      if (!Object.hasOwn(checkers, name)) {
        const names = Object.keys(checkers).filter((known) => !known.startsWith("$"));
        throw createRefusal(`${path}.${name} is unknown; expected one of ${names.join(", ")}`, Code.InvalidArgument);
      }
      if (member !== undefined) checkers[name](member, `${path}.${name}`);
    }
  };
}

const scalarCheckers: Partial<Record<ScalarType, Checker>> = {
  [ScalarType.STRING]: checkString,
  [ScalarType.BOOL]: checkBoolean,
  [ScalarType.BYTES]: checkBytes,
  [ScalarType.DOUBLE]: checkNumber,
  [ScalarType.FLOAT]: checkNumber,
  [ScalarType.INT64]: checkBigInteger,
  [ScalarType.UINT64]: checkBigInteger,
  [ScalarType.SINT64]: checkBigInteger,
  [ScalarType.FIXED64]: checkBigInteger,
  [ScalarType.SFIXED64]: checkBigInteger,
};

function buildFieldChecker({ fieldKind, message, scalar }: DescField): Checker {
  const checkItem: Checker = message
    ? (value, path) => checkMessage(message, value, path)
    : ((scalar && scalarCheckers[scalar]) ?? checkInteger);
  if (fieldKind === "list") return buildArrayChecker(checkItem);
  return fieldKind === "map" ? buildMapChecker(checkItem) : checkItem;
}

function buildOneofChecker(fields: DescField[]): Checker {
  const checkers = new Map<unknown, Checker>(fields.map((field) => [field.localName, buildFieldChecker(field)]));
  const checkProperties = buildObjectChecker({ case: buildChoiceChecker([...checkers.keys()]), value: () => {} });
  return (oneof, path) => {
    checkProperties(oneof, path);
    const { case: name, value } = oneof as { case?: string; value?: unknown };
    if (name === undefined && value !== undefined) refuseValue(name, `${path}.case`, "a string");
    checkers.get(name)?.(value, `${path}.value`);
  };
}

const messageCheckers = new Map<DescMessage, Checker>();

/** Checks that `value` is a message of `schema`, or an initializer of one. */
export function checkMessage(schema: DescMessage, value: unknown, path: string): void {
  let checker = messageCheckers.get(schema);
  if (!checker) {
    const checkers: Record<string, Checker> = { $typeName: buildChoiceChecker([schema.typeName]), $unknown: () => {} };
    for (const member of schema.members) {
      checkers[member.localName] = member.kind === "oneof" ? buildOneofChecker(member.fields) : buildFieldChecker(member);
    }
    checker = buildObjectChecker(checkers);
    messageCheckers.set(schema, checker);
  }
  checker(value, path);
}
