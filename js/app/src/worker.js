// Keeps the app's own files, so that it starts at once and offline. It never keeps an answer, nor network.json.
// The build puts `BUILD` before this. A new version takes over once the old one's pages are closed.

const prefix = `openhand ${registration.scope} `;
const name = prefix + BUILD.version;
const urls = BUILD.files.map((file) => new URL(file === "index.html" ? "./" : file, location).href);

addEventListener("install", (event) => {
  // Files in assets/ are named by their hash. Any other may be old in the browser's cache.
  const requests = urls.map((url) => new Request(url, { cache: url.includes("/assets/") ? "default" : "no-cache" }));
  event.waitUntil(caches.open(name).then((cache) => cache.addAll(requests)));
});

addEventListener("activate", (event) => {
  const isOld = (other) => other.startsWith(prefix) && other !== name;
  const swept = caches.keys().then((names) => Promise.all(names.filter(isOld).map((old) => caches.delete(old))));
  event.waitUntil(swept.then(() => clients.claim()));
});

addEventListener("fetch", (event) => {
  const url = event.request.url.replace(/(index\.html)?([?#].*)?$/, "");
  if (event.request.method !== "GET" || !urls.includes(url)) return;
  const kept = caches.match(url, { cacheName: name, ignoreVary: true });
  event.respondWith(kept.then((response) => response ?? fetch(event.request)));
});
