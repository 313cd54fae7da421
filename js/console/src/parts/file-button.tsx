export function FileButton({ label, accept, onFile }: { label: string; accept?: string; onFile(file: File): void }) {
  return (
    <label class="button">
      {label}
      <input
        type="file"
        class="unseen"
        accept={accept}
        onChange={({ currentTarget }) => {
          const file = currentTarget.files?.[0];
          if (file) onFile(file);
          // Otherwise the same file could not be chosen again.
          currentTarget.value = "";
        }}
      />
    </label>
  );
}
