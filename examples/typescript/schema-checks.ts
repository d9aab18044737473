// Properties of the generated types that search.ts does not use. Only the compiler reads this file.

import type { components } from "./generated/stagedex.js";

type Schemas = components["schemas"];

// An object schema without properties becomes `Record<string, never>`, whose values are unusable.
type ContainsNever<T> = [T] extends [never]
  ? true
  : T extends readonly (infer Item)[]
    ? ContainsNever<Item>
    : T extends object
      ? { [Name in keyof T]-?: ContainsNever<T[Name]> }[keyof T]
      : false;

type UnusableSchemas = {
  [Name in keyof Schemas as true extends ContainsNever<Schemas[Name]> ? Name : never]: true;
};

({}) satisfies UnusableSchemas;

// A `default` in a schema makes its field required.
({}) satisfies Schemas["BuildRequest"] & Schemas["QueryRequest"] & Schemas["RepairRequest"];

// @ts-expect-error: `operator` is an enumeration.
({ operator: "xor" }) satisfies Schemas["QueryRequest"];
