// Usage: node build.js OUTPUT.cpp
// Bundles the console and writes its files as a C++ implementation of api/console_assets.h.

import { readFileSync, writeFileSync } from "node:fs";
import { basename } from "node:path";
import { build } from "esbuild";

function collectLicenses(inputPaths) {
  const directories = inputPaths.flatMap((path) => path.match(/^node_modules\/(?:@[^/]+\/)?[^/]+/) ?? []);
  return [...new Set(directories)]
    .map((directory) => `${directory.replace("node_modules/", "")}\n\n${readFileSync(`${directory}/LICENSE`)}`)
    .join("\n\n");
}

function formatAsset({ path, contents }) {
  const literal = Array.from(contents, (byte) => `\\${byte.toString(8)}`).join("");
  return `{"${basename(path)}", {"${literal}", ${contents.length}}},`;
}

const { outputFiles, metafile } = await build({
  entryPoints: ["src/main.tsx", "src/index.html", "src/icon.svg"],
  loader: { ".html": "copy", ".svg": "copy", ".woff2": "file" },
  outdir: "bundle",
  target: "es2022",
  format: "esm",
  bundle: true,
  minify: true,
  metafile: true,
  write: false,
});
const licenses = { path: "licenses.txt", contents: Buffer.from(collectLicenses(Object.keys(metafile.inputs))) };

writeFileSync(
  process.argv[2],
  `#include "api/console_assets.h"
std::vector<gridse::api::ConsoleAsset> gridse::api::list_console_assets() {
return {
${[...outputFiles, licenses].map(formatAsset).join("\n")}
};
}
`,
);
