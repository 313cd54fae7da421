// The pieces that the console takes from the phone app. None of them knows Openhand's tables.

export { Cell, useCell } from "../../app/src/cell";
export { elapsedMs } from "../../app/src/clock";
export { csvCell, csvLine } from "../../app/src/csv";
export { download } from "../../app/src/download";
export { draftOf, type Fields } from "../../app/src/draft";
export { markName } from "../../app/src/mark-name";
export { grouped, parseNumber } from "../../app/src/money";
export { allowOwnWorkers } from "../../app/src/own-workers";
export { Field, Form, useAction } from "../../app/src/parts/form";
export { Glyph, Icon } from "../../app/src/parts/icon";
export { Sheet } from "../../app/src/parts/sheet";
export { readQr } from "../../app/src/qr";
export { href, type Route, route } from "../../app/src/route";
export { ago, count, day, iso, moment, spaced, trouble } from "../../app/src/words";
