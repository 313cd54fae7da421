import type { ComponentChildren } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { linkBack } from "../place";
import type { Route } from "../route";
import { Icon } from "./icon";
import { ShareButton } from "./share";

interface Props {
  title: string;
  /** A line under the title. */
  about?: string;
  back?: readonly [href: string, label: string];
  share?: Route;
  children: ComponentChildren;
}

let isFirst = true;

export function Page({ title, about, back, share, children }: Props) {
  const heading = useRef<HTMLHeadingElement>(null);
  useEffect(() => {
    document.title = `${title} · Openhand`;
  }, [title]);
  useEffect(() => {
    // No page is loaded, so a screen reader learns of the new view only by its focus.
    if (!isFirst) heading.current?.focus({ preventScroll: true });
    isFirst = false;
  }, []);

  return (
    <>
      {back && (
        <a class="back" {...linkBack(back[0])}>
          <Icon name="left" />
          <bdi>{back[1]}</bdi>
        </a>
      )}
      <div class="heading">
        <h1 ref={heading} tabIndex={-1}>
          <bdi>{title}</bdi>
        </h1>
        {share && <ShareButton view={share} />}
      </div>
      {about && <p class="about quiet small">{about}</p>}
      {children}
    </>
  );
}
