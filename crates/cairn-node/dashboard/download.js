// Saves a payload as a file.

/** @import { RankedHeader } from "./types.d.ts" */
import { sendRequest } from "./api.js";
import { createElement } from "./dom.js";

/** A robot chooses the media type, so no extension here makes a file run when it is opened. Others become `.bin`. */
const EXTENSIONS = new Map([
  ["application/geo+json", "geojson"],
  ["application/gzip", "gz"],
  ["application/json", "json"],
  ["application/pdf", "pdf"],
  ["application/vnd.las", "las"],
  ["application/vnd.laszip", "laz"],
  ["application/zip", "zip"],
  ["application/zstd", "zst"],
  ["image/jpeg", "jpg"],
  ["image/png", "png"],
  ["image/tiff", "tif"],
  ["image/webp", "webp"],
  ["text/csv", "csv"],
  ["video/mp4", "mp4"],
]);

/** @param {RankedHeader} header */
export async function downloadPayload({ id, media_type }) {
  const essence = media_type.split(";")[0].trim().toLowerCase();
  const extension = EXTENSIONS.get(essence) ?? (essence.startsWith("text/") ? "txt" : "bin");
  const response = await sendRequest(`observations/${id}/payload`);
  // The media type is dropped, because a blob URL of type text/html would be a page of this origin.
  const href = URL.createObjectURL(new Blob([await response.blob()], { type: "application/octet-stream" }));
  createElement("a", { href, download: `${id}.${extension}` }).click();
  URL.revokeObjectURL(href);
}
