// A letter outside ASCII can look like another, be invisible, or turn the words round it. So a stranger's text that has one
// is given again with their codes, as the lines of a proposal are.

const SPECIAL = /[^\t\r\n -~]/gu;

export const hasSpecialLetters = (text: string) => text.search(SPECIAL) >= 0;

export function Codes({ text }: { text: string }) {
  if (!hasSpecialLetters(text)) return null;
  const spelt = text.replace(SPECIAL, (letter) => `\\u{${letter.codePointAt(0)?.toString(16)}}`);
  return <span class="codes quiet small">With the codes of its special letters: {spelt}</span>;
}

export function Spelt(props: { text: string; class?: string }) {
  return (
    <span class="spelt">
      <bdi class={props.class}>{props.text}</bdi>
      <Codes text={props.text} />
    </span>
  );
}
