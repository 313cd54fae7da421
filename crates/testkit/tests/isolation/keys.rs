//! Attempts to do more with a staff key than write for its member. Ana and Ben start with keys that nobody knows.

use crate::story;

fn tell(story: &str) {
    let start = "
        we: GRANT KEY $ana TO 'Ana' WITH PROOF $ana_for_1 => committed
        we: SELECT member, staff FROM troth_keys WHERE key = x$ana => (1, Ana)";
    let schema = "CREATE TABLE notes (id BIGINT PRIMARY KEY, owner BIGINT NOT NULL, OWNED BY (owner));";
    story::tell(schema, &format!("{start}{story}"));
}

#[test]
fn staff_write_for_their_member_alone_and_are_named_for_good() {
    tell(
        "
        ana: INSERT INTO notes VALUES (1, 1) => committed
        ana: INSERT INTO notes VALUES (2, 2) => rejected: only its own rows
        ben: INSERT INTO notes VALUES (3, 1) => left out
        we: REVOKE KEY $ana                  => committed
        we: SELECT n.id, staff FROM notes n JOIN troth_receipts r ON r._since = n._since \
            JOIN troth_keys FOR SYSTEM_TIME ALL k ON k.key = r.key => (1, Ana)",
    );
}

#[test]
fn staff_cannot_grant_or_revoke() {
    tell(
        "
        ana: GRANT KEY $ben TO 'Ben' WITH PROOF $ben_for_1 => rejected: only the member's own key
        ana: REVOKE KEY $own         => rejected: only the member's own key
        we: GRANT KEY $ben TO '' WITH PROOF $ben_for_1     => committed
        we: SELECT count(*) FROM troth_keys WHERE member = 1 => (3)
        ana: REVOKE KEY $ben         => rejected: only the member's own key
        ben: REVOKE KEY $ana         => rejected: only the member's own key",
    );
}

#[test]
fn nobody_touches_the_keys_of_another_or_locks_itself_out() {
    tell(
        "
        rival: REVOKE KEY $ana           => rejected: not a key of member 2's staff
        rival: REVOKE KEY $own           => rejected: not a key of member 2's staff
        rival: GRANT KEY $ana TO 'Mine' WITH PROOF $ana_for_2  => rejected: already someone's key
        rival: GRANT KEY $own TO 'Mine' WITH PROOF $own_for_2  => rejected: already someone's key
        we: REVOKE KEY $own              => rejected: not a key of member 1's staff
        ana: INSERT INTO notes VALUES (1, 1) => committed",
    );
}

#[test]
fn a_revoked_key_is_dead_from_the_next_transaction() {
    tell(
        "
        ana: INSERT INTO notes VALUES (1, 1) => committed
        we: REVOKE KEY $ana                  => committed
        ana: DELETE FROM notes               => left out
        we: SELECT id FROM notes             => (1)",
    );
}

#[test]
fn a_revoked_key_never_comes_back() {
    tell(
        "
        we: BEGIN; REVOKE KEY $ana; GRANT KEY $ana TO 'Ben' WITH PROOF $ana_for_1; COMMIT => rejected: revoked for good
        we: REVOKE KEY $ana             => committed
        we: GRANT KEY $ana TO 'Ana' WITH PROOF $ana_for_1     => rejected: revoked for good
        rival: GRANT KEY $ana TO 'Mine' WITH PROOF $ana_for_2 => rejected: revoked for good",
    );
}

#[test]
fn a_grant_or_a_revocation_that_is_rejected_does_nothing() {
    tell(
        "
        we: BEGIN; GRANT KEY $ben TO 'Ben' WITH PROOF $ben_for_1; REVOKE KEY $ana
        we: INSERT INTO notes VALUES (1, 2); COMMIT => rejected: only its own rows
        ana: INSERT INTO notes VALUES (1, 1) => committed
        we: SELECT id FROM notes             => (1)
        ben: INSERT INTO notes VALUES (2, 1) => left out",
    );
}

#[test]
fn only_the_member_that_a_key_s_holder_chose_can_grant_it() {
    tell(
        "
        rival: GRANT KEY $ben TO 'Mine' WITH PROOF $ben_for_1            => rejected: the proof does not show
        rival: GRANT KEY $ben TO 'Mine' WITH PROOF $rival_for_2          => rejected: the proof does not show
        we: GRANT KEY $ben TO 'Ben' WITH PROOF $ben_for_another_network  => rejected: the proof does not show
        we: GRANT KEY $ben TO 'Ben' WITH PROOF $ben_for_1                => committed
        we: SELECT count(*) FROM troth_keys WHERE member = 1             => (3)
        ben: INSERT INTO notes VALUES (1, 1)                             => committed",
    );
}
