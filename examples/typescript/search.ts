// Creates a table, loads and indexes three rows, searches them, and drops the table.
// It reads STAGEDEX_URL and STAGEDEX_API_KEY.

import { randomUUID } from "node:crypto";
import createClient from "openapi-fetch";
import type { components, paths } from "./generated/stagedex.js";

const apiKey = process.env.STAGEDEX_API_KEY;
const client = createClient<paths>({
  baseUrl: process.env.STAGEDEX_URL ?? "http://127.0.0.1:7700",
  headers: apiKey ? { Authorization: `Bearer ${apiKey}` } : {},
});

function getData<T>(result: { data?: T; error?: components["schemas"]["ErrorResponse"] }): T {
  if (result.data === undefined) {
    throw new Error(`the request failed: ${JSON.stringify(result.error)}`);
  }
  return result.data;
}

const products = [
  { id: 1, title: "red shoes", brand: "acme", embedding: [0.1, 0.9] },
  { id: 2, title: "blue shoes", brand: "acme", embedding: [0.3, 0.7] },
  { id: 3, title: "red hat", brand: "zenith", embedding: [0.8, 0.2] },
];

const path = { table: `example-${randomUUID()}` };
getData(await client.POST("/v1/tables", { body: { name: path.table } }));
try {
  getData(
    await client.POST("/v1/tables/{table}/append", {
      params: { path, header: { "Idempotency-Key": "first-load" } },
      headers: { "Content-Type": "application/x-ndjson" },
      body: products,
      bodySerializer: () => products.map((row) => JSON.stringify(row)).join("\n"),
    }),
  );

  const submission = getData(
    await client.POST("/v1/tables/{table}/builds", {
      params: { path },
      body: { indexes: [{ name: "titles", type: "text", columns: ["title"] }] },
    }),
  );
  // With `dry_run`, the response would be a plan.
  if (!("build_id" in submission)) throw new Error("the response has no build_id");
  let build = submission;
  while (build.state === "running") {
    build = getData(
      await client.GET("/v1/tables/{table}/builds/{build_id}", {
        params: { path: { ...path, build_id: build.build_id }, query: { wait_ms: 1000 } },
      }),
    );
  }
  if (build.state !== "committed") throw new Error(`the build failed: ${build.error}`);

  const data = getData(
    await client.POST("/v1/tables/{table}/query", {
      params: { path },
      body: {
        text: "red shoes",
        columns: ["title"],
        count: true,
        facets: [{ column: "brand" }],
        highlight: ["title"],
        min_version: build.committed_version,
      },
    }),
  );
  console.log(`${data.match_count} matches`);
  for (const [index, row] of data.rows.entries()) {
    console.log(row.id, row.title, JSON.stringify(data.highlights?.[index]?.title));
  }
  for (const facet of data.facets?.[0] ?? []) {
    if ("value" in facet) console.log(`${facet.value}: ${facet.count}`);
  }
} finally {
  await client.DELETE("/v1/tables/{table}", { params: { path } });
}
