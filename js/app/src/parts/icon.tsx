const PATHS = {
  hand: "M3 13a9 8 0 0 0 18 0M8 9l3 3 6-7",
  funds: "M3 9l9-5 9 5zM6 12v5M12 12v5M18 12v5M3 20h18",
  heart: "M12 20C6 15.5 3 12.5 3 9a4.7 4.7 0 0 1 9-1.8A4.7 4.7 0 0 1 21 9c0 3.5-3 6.5-9 11z",
  pen: "M4 20l1-5L16 4l4 4L9 19zM14 6l4 4",
  shield: "M12 3l8 3v6c0 4.5-3 7.5-8 9-5-1.5-8-4.5-8-9V6z",
  checked: "M12 3l8 3v6c0 4.5-3 7.5-8 9-5-1.5-8-4.5-8-9V6zM8.5 12l2.5 2.5 4.5-5",
  clock: "M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18M12 7v5l3 2",
  warning: "M12 4l9.5 16h-19zM12 10v4M12 17v.1",
  share: "M12 15V3M8 7l4-4 4 4M7 11H5v10h14V11h-2",
  save: "M12 4v11M8 11l4 4 4-4M5 20h14",
  filter: "M4 6h16M7 12h10M10 18h4",
  left: "M15 5l-7 7 7 7",
  right: "M9 5l7 7-7 7",
  close: "M6 6l12 12M18 6L6 18",
};

/** Always beside words, or inside a button that has a label. */
export const Icon = ({ name }: { name: keyof typeof PATHS }) => <Glyph path={PATHS[name]} />;

export function Glyph({ path }: { path: string }) {
  return (
    <svg class="icon" viewBox="0 0 24 24" aria-hidden="true">
      <path d={path} />
    </svg>
  );
}
