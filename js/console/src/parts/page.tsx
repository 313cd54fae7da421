import type { ComponentChildren } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { Icon } from "../from-app";

interface Props {
  title: string;
  back?: readonly [href: string, label: string];
  /** What stands beside the title. */
  action?: ComponentChildren;
  /** Whether it is mostly prose and forms, which read badly in long lines. */
  isNarrow?: boolean;
  children: ComponentChildren;
}

let isFirst = true;

export function Page({ title, back, action, isNarrow, children }: Props) {
  const heading = useRef<HTMLHeadingElement>(null);
  useEffect(() => {
    document.title = `${title} · Troth console`;
  }, [title]);
  useEffect(() => {
    // No page is loaded, so a screen reader learns of the new view only by its focus.
    if (!isFirst) heading.current?.focus({ preventScroll: true });
    isFirst = false;
    scrollTo(0, 0);
  }, []);

  return (
    <div class={isNarrow ? "stack prose" : "stack"}>
      {back && (
        <a class="back" href={back[0]}>
          <Icon name="left" /> {back[1]}
        </a>
      )}
      <div class="heading title">
        <h1 ref={heading} tabIndex={-1}>
          <bdi>{title}</bdi>
        </h1>
        {action}
      </div>
      {children}
    </div>
  );
}

/** A choice among a few views, each of which has its own link. */
export function Segments({
  label,
  links,
}: {
  label: string;
  links: [href: string, text: string, isCurrent: boolean][];
}) {
  return (
    <nav class="segments" aria-label={label}>
      {links.map(([href, text, isCurrent]) => (
        <a key={text} href={href} aria-current={isCurrent && "page"}>
          {text}
        </a>
      ))}
    </nav>
  );
}
