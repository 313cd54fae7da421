import { href } from "./from-app";

const link = (path: string, parameters: Record<string, string>) =>
  href({ path, query: new URLSearchParams() }, parameters);

export const tableLink = (name: string, more: Record<string, string> = {}) => link("/table", { name, ...more });
export const queryLink = (text: string) => link("/sql", { q: text });
