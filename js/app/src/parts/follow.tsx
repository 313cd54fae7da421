import { useCell } from "../cell";
import { follow, followed, unfollow } from "../following";
import { useAction } from "./form";

/** `height` is that of the figures on the screen, so that no change falls between them and the subscription. */
export function FollowButton({ fund, height }: { fund: bigint; height: bigint }) {
  const isFollowed = useCell(followed).some((one) => one.fund === fund);
  const { run, problem } = useAction();
  return (
    <>
      <button type="button" onClick={() => run(() => (isFollowed ? unfollow(fund) : follow(fund, height)))}>
        {isFollowed ? "Stop following this fund" : "Follow this fund"}
      </button>
      {problem}
    </>
  );
}
