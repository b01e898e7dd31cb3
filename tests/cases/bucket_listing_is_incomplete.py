"""Expected: an import and a rebuild read every pack of a bucket whose listing has short pages.

Triggers, one at a time: the pages lack continuation tokens; a key is no valid path; the pages together take more than the
timeout of one request. CONTROL=1 has none of them.
"""

import dataclasses
import http.server
from pathlib import Path

from storage_support import *

PACK_COUNT, PAGE_KEY_COUNT = 4, 3


@dataclasses.dataclass
class Listing:
    has_tokens: bool = True
    foreign_keys: tuple[str, ...] = ()
    page_delay_s: float = 0


class BucketHandler(http.server.BaseHTTPRequestHandler):
    """Serves the files in `location` as the bucket "north"."""

    def log_message(self, *_):
        pass

    def reply(self, status, body=b"", **headers):
        self.send_response(status)
        common = {"Content-Length": len(body), "ETag": '"0"', "Last-Modified": self.date_time_string()}
        for name, value in (common | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body if self.command != "HEAD" else b"")

    def do_PUT(self):
        path, body = location / self.path.removeprefix("/north/"), self.rfile.read(int(self.headers["Content-Length"]))
        if path.exists():
            return self.reply(412)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(body)
        return self.reply(200)

    def do_GET(self):
        if "?" in self.path:
            return self.list_page(dict(urllib.parse.parse_qsl(self.path.split("?")[1])))
        if not (path := location / self.path.removeprefix("/north/")).is_file():
            return self.reply(404)
        content = path.read_bytes()
        if "Range" not in self.headers:
            return self.reply(200, content)
        first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
        return self.reply(206, content[first : last + 1], **{"Content-Range": f"bytes {first}-{last}/{len(content)}"})

    def do_HEAD(self):
        self.do_GET()

    def list_page(self, query):
        sizes = {str(it.relative_to(location)): it.stat().st_size for it in location.rglob("*") if it.is_file()}
        sizes |= dict.fromkeys(listing.foreign_keys, 0)
        prefix, start_key = query.get("prefix", ""), query.get("continuation-token", query.get("start-after", ""))
        keys = sorted(key for key in sizes if key.startswith(prefix) and key > start_key)
        page = keys[: min(PAGE_KEY_COUNT, int(query.get("max-keys", PAGE_KEY_COUNT)))]
        elements = [f"<IsTruncated>{json.dumps(page != keys)}</IsTruncated>"]
        if page != keys and listing.has_tokens:
            elements.append(f"<NextContinuationToken>{page[-1]}</NextContinuationToken>")
        modified = f"<LastModified>{format_time(0)}</LastModified>"
        elements += [f"<Contents><Key>{key}</Key><Size>{sizes[key]}</Size>{modified}</Contents>" for key in page]
        time.sleep(listing.page_delay_s if page and prefix == "packs/" else 0)
        self.reply(200, f"<ListBucketResult>{''.join(elements)}</ListBucketResult>".encode())


directory, robot, north, south = create_station_fleet(port := get_base_port(25360))
(location := Path(directory, "archive")).mkdir()
set_archive(north, str(location), pack_delay_s=0)
north.start(), robot.start()
ids = []
for _ in range(PACK_COUNT):
    ids.extend(put_observations(robot, 1, 1000))
    require_setup(wait_until(lambda: north.get_status()["archive"]["packed_count"] == len(ids), 30), "a new pack")
robot.stop(), north.stop(signal.SIGTERM)

server = http.server.ThreadingHTTPServer(("127.0.0.1", port + 3), BucketHandler)
threading.Thread(target=server.serve_forever, daemon=True).start()
os.environ |= {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "NO_PROXY": "127.0.0.1"}
os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{port + 3}"
results = {}
for name, trigger in [
    ("invalid key", Listing(foreign_keys=("packs/80//",))),
    ("slow pages", Listing(page_delay_s=5.5)),
    ("no tokens", Listing(has_tokens=False)),
]:
    listing = Listing() if IS_CONTROL else trigger
    wipe_disk(directory, south)
    status = run_command("import", "s3://north", *south.start().get_arguments()).returncode
    results[name] = (status, count_payload_statuses(south, ids))
south.stop()

wipe_disk(directory, north)
set_archive(north, "s3://north")
rebuilt_statuses = count_payload_statuses(north.start(), ids)
north.stop()
finish_case(
    any(result != (0, {200: PACK_COUNT}) for result in results.values()) or rebuilt_statuses != {200: PACK_COUNT},
    f"the imports' statuses and payloads: {results}; the payloads of a rebuild without tokens: {rebuilt_statuses}",
)
