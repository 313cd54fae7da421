// Each library is fetched only when a code is drawn or read.

/** One SVG path, in a square of `size` units. */
export async function drawQr(text: string): Promise<{ size: number; path: string }> {
  const { size, data } = (await import("uqr")).encode(text, { ecc: "M", border: 4 });
  const squares = data.flatMap((row, y) => row.map((dark, x) => (dark ? `M${x} ${y}h1v1h-1z` : "")));
  return { size, path: squares.join("") };
}

export async function readQr(photo: Blob): Promise<string> {
  const [{ default: decode }, image] = await Promise.all([import("jsqr"), createImageBitmap(photo)]);
  // A photo of a screen often reads better when small, and a distant code only when large.
  for (const side of [800, 400, 1600]) {
    const scale = Math.min(1, side / Math.max(image.width, image.height));
    const [width, height] = [Math.ceil(image.width * scale), Math.ceil(image.height * scale)];
    const canvas = new OffscreenCanvas(width, height).getContext("2d");
    canvas?.drawImage(image, 0, 0, width, height);
    const code = canvas && decode(canvas.getImageData(0, 0, width, height).data, width, height);
    if (code) return code.data;
  }
  throw new Error("no QR code can be read in that picture. Try again from closer");
}
