//! The folder `voted`, which holds a server's [`VoteRecord`] in a way that no copy of files preserves.
//!
//! The record is the *name* of a folder, the mark, which is renamed and synced before each vote leaves. A rename is
//! atomic, so no crash damages it, and no copy can overwrite it in place. The name also holds the mark's own birth time
//! and the inode number of the one file in it. A copy keeps the name but gets others, and so gives itself away. The
//! device number is left out, since it can change at a reboot.
//!
//! The mark is outside `data`, so it stays true when that is replaced. Anything else in `voted` puts it in doubt: a
//! copied mark, one whose file names another key or network, or the file `restored`. The server's next vote, or an operator
//! who vouches, removes all of those.
//!
//! A folder that is moved aside and put back holds a genuine mark, which knows nothing of the copy that ran in its place.
//! Two things give it away: the trace of its rename, and a [`Note`] that the copy left outside the folder. A second note is
//! for all the copies of one folder, wherever they are, and so gives away one that was left behind on the same machine.
//! A `chmod` or `chown` leaves much the same trace as a rename, and [`moves`] says when that is harmless.
//!
//! A third note names the last start of the server on this machine, and so stops a process that still runs from an older one.
//!
//! An operator's bound on the number of liars is a further folder, whose name holds its identity in the same way.
//! A rename ends it too. So is an operator's word that a second history may begin, and each replaces the other.
//!
//! A whole disk that goes back to a snapshot holds a genuine mark too. Only [`MemoryCopy`] tells it from the newest, so a server
//! whose mark does not match that copy has no [`Clearance`]. Such a disk also brings back an operator's word that has been used.
//! So a vouching counts only together with the copy that its command has written, and a bound only with its [`Token`].
//!
//! A new folder has no genuine mark, since it would look the same long after the network's first start. Its founding leaves
//! a token instead, and the start that uses that up writes the first mark.
//!
//! The name of one more file is the highest incarnation that this folder knows of. That file is no ground for doubt. If a
//! candidate drew that incarnation only to end its suspicion, the name also holds the one that it had committed before, or 0.

mod awaited;
mod candidate;
mod claim;
mod mark;
mod memory_copy;
mod moves;
mod note;
pub mod restart_call;
mod token;

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};
use troth_model::{Hash, Network, SecretKey};

use crate::{
    Error,
    folder::{KEY, NETWORK, VOTED, cannot, parse},
    membership::roster::Roster,
    settings::Folder,
};
pub use awaited::Awaited;
pub use claim::Claim;
use mark::{Fingerprint, Mark, all_numbers, family_of, numbers};
use memory_copy::MemoryCopy;
use moves::{Witness, change_time, is_moved, last_move, needs_note};
use note::Note;
use token::Token;
pub use token::{erase_from_memory, shared_memory};
use troth_node::{Clearance, Step, VoteRecord};

const RESTORED: &str = "restored";
const LIARS: &str = "liars-";
const SECOND_HISTORY: &str = "second-history-";
const INCARNATION: &str = "takeover-";
/// A mark in the making.
const DRAFT: &str = "draft";
const INNER_FILE: &str = "identity";

/// Says that the stopped server in `dir` may have lost votes. That holds until it has safely voted again.
pub fn declare_restored(dir: &Path) -> Result<(), Error> {
    note_restore(dir, &claim(dir)?)
}

/// The same, for a caller that has claimed the folder.
pub fn note_restore(dir: &Path, _: &Claim) -> Result<(), Error> {
    let declare = |mut voted: VoteRecordFolder| {
        voted.doubt()?;
        voted.erase_tokens()?;
        voted.remove_bounds()
    };
    VoteRecordFolder::read(dir).and_then(declare).map_err(cannot("write in", &dir.join(VOTED)))?;
    restart_call::withdraw(dir)
}

/// Tells the stopped server in `dir` that at most `liars` servers lie. If it has lost votes, f + 1 + `liars` peers with
/// whole disks then do for it in place of 2f + 1. That holds until its next vote. If it is untrue, the chain can fork.
pub fn bound_liars(dir: &Path, liars: usize) -> Result<(), Error> {
    let faults = Roster::open(dir, &Folder::read(dir)?.network)?.trust().committee().faults();
    if liars > faults {
        return Err(Error::TooManyLiars(faults));
    }
    let _claim = Claim::take(dir)?;
    give_word(dir, |voted| voted.bound_liars(liars))?;
    restart_call::withdraw(dir)
}

/// Says that the stopped server in `dir` has sent no vote that its folder does not know of. If that is untrue, the server
/// counts among those that lie.
///
/// It still sits out any round in which its record or a peer shows a vote that its journal lacks.
pub fn vouch(dir: &Path) -> Result<(), Error> {
    let _claim = claim(dir)?;
    give_word(dir, |voted| voted.vouch(false))
}

/// The same, but it sits out no round, and so can take part in a second history. That holds until its next vote.
/// None of the `known` histories can be that one.
pub fn allow_second_history(dir: &Path, _: &Claim, awaited: Awaited, known: &[Hash]) -> Result<(), Error> {
    give_word(dir, |voted| {
        voted.awaited = awaited;
        voted.vouch(true)
    })?;
    restart_call::make(dir, known)
}

fn give_word(dir: &Path, write: impl FnOnce(&mut VoteRecordFolder) -> io::Result<()>) -> Result<(), Error> {
    VoteRecordFolder::read(dir).and_then(|mut voted| write(&mut voted)).map_err(cannot("write in", &dir.join(VOTED)))
}

fn claim(dir: &Path) -> Result<Claim, Error> {
    Folder::read(dir)?;
    Claim::take(dir)
}

/// Leaves the word on this machine that the server of the new folder `dir` has never voted. The first start of that folder, or
/// of a copy of it, uses the word up. Returns whether the machine could keep it.
pub fn allow_first_start(dir: &Path) -> Result<bool, Error> {
    let allow = |mut voted: VoteRecordFolder| {
        voted.note.take().inspect(Note::remove);
        // Its name has no identity, so it is no more genuine here than in a copy. A folder that has lost it gets no first start.
        let mark = Mark { family: rand::random(), ..Mark::default() };
        fs::rename(voted.draft()?.0, voted.path.join(mark.name()))?;
        sync(&voted.path)?;
        Ok(voted.first_start_token.write(mark.fingerprint(), "").is_ok())
    };
    VoteRecordFolder::read(dir).and_then(allow).map_err(cannot("write in", dir))
}

/// Records that the candidate of a new folder has never voted. It is suspect until it has seen that it is not admitted yet.
pub fn begin_as_candidate(dir: &Path) -> Result<(), Error> {
    VoteRecordFolder::read(dir).and_then(|mut voted| voted.write_first_mark()).map_err(cannot("write in", dir))
}

/// Whether the folder `dir` shows that its server has voted.
pub fn names_a_vote(dir: &Path) -> Result<bool, Error> {
    let voted = VoteRecordFolder::read(dir).map_err(cannot("read", &dir.join(VOTED)))?;
    Ok(voted.named_vote() > Some(Step::default()))
}

/// Doubts the record if the server's folder, or one above it, has been renamed since the last vote, or if another has
/// voted in its place. A rename also ends a bound on liars that was given before it. Any change to the folder's entries
/// hides a rename, so this must come first.
pub fn notice_move(dir: &Path) -> Result<(), Error> {
    let notice = |mut voted: VoteRecordFolder| {
        // Both are judged before anything is written, since a write in `voted` hides what has happened around it.
        let mut is_bound_moved = false;
        for entry in &voted.entries {
            if let Some(bound) = entry.bound {
                is_bound_moved |= voted.is_moved(bound.last_move, voted.bound_token.names(&entry.path))?;
            }
        }
        if let Some((path, mark)) = voted.genuine() {
            let is_in_memory = voted.copy.clearance_of(mark).is_some();
            // An operator's word overrules the note, which may be another user's and so out of the operator's reach.
            let is_succeeded = !(mark.is_vouched && is_in_memory) && voted.is_succeeded(mark);
            if is_succeeded || voted.is_moved(mark.last_move, is_in_memory)? {
                if mark.is_vouched {
                    tracing::warn!(
                        "the vouching for this server is ignored, since its folder has moved or a copy has run"
                    );
                }
                // A folder that had never run is no more in doubt than a copy of it.
                if mark.is_blank() { remove(path).and_then(|()| sync(&voted.path)) } else { voted.doubt() }?;
            }
        }
        if is_bound_moved { voted.revoke_bounds() } else { Ok(()) }
    };
    VoteRecordFolder::read(dir).and_then(notice).map_err(cannot("check", &dir.join(VOTED)))
}

pub struct VoteRecordFolder {
    path: PathBuf,
    entries: Vec<Entry>,
    note: Option<Note>,
    /// That of any mark that was found here.
    family: Option<u64>,
    /// Whose votes this folder casts: a key and a network.
    server: String,
    copy: MemoryCopy,
    clearance: Option<Clearance>,
    first_start_token: Token,
    bound_token: Token,
    awaited: Awaited,
    incarnation: Option<u64>,
    /// See [`Self::has_committed_incarnation`].
    earlier_incarnation: Option<u64>,
    /// The incarnation that a candidate has drawn since its machine's last boot, until the chain has it.
    drawn_incarnation: Option<u64>,
    drawn_token: Token,
    /// This process began with an operator's word.
    was_vouched_for: bool,
    /// [`Self::take_vouching`] has been called.
    is_vouching_taken: bool,
    has_voted: bool,
    /// The note of starts, and the number that this process has drawn for its own.
    start: Option<(Note, (u64, u64))>,
}

struct Entry {
    path: PathBuf,
    /// What its name says, if it is a mark, and not that of another key or network.
    mark: Option<Mark>,
    is_genuine: bool,
    /// Set if it is an operator's bound, and no copy of one.
    bound: Option<Bound>,
}

#[derive(Clone, Copy)]
struct Bound {
    /// It is `None` in the word for a second history.
    liars_max: Option<usize>,
    /// What [`last_move`] said when it was given.
    last_move: u64,
}

impl VoteRecordFolder {
    /// Reads the record for one start, which uses up an operator's word. A process does this once, and keeps the result
    /// through its state syncs: no rollback of a disk changes what it remembers.
    pub fn open(dir: &Path, every_start_is_a_restore: bool) -> Result<(Self, VoteRecord), Error> {
        let open = |mut voted: Self| {
            voted.judge(every_start_is_a_restore)?;
            let record = voted.vote_record();
            Ok((voted, record))
        };
        Self::read(dir).and_then(open).map_err(cannot("use", &dir.join(VOTED)))
    }

    /// Compares the disk with the machine's memory, and decides whether this start is suspect.
    fn judge(&mut self, every_start_is_a_restore: bool) -> io::Result<()> {
        let mark = self.genuine().map(|(_, mark)| mark).filter(|_| !self.is_in_doubt());
        let is_vouched = mark.is_some_and(|mark| mark.is_vouched);
        let found = mark.and_then(|mark| self.copy.clearance_of(mark));
        let is_first_start = self.vote_record() == VoteRecord::Missing
            && self.entries.iter().any(|entry| self.first_start_token.names(&entry.path));
        self.recall_drawn_incarnation(mark)?;

        let has_token = |entry: &Entry| entry.bound.is_none() || self.bound_token.names(&entry.path);
        let is_bound_stale = !self.entries.iter().all(has_token) || self.allows_second_history() && found.is_none();
        if is_bound_stale || is_vouched && found.is_none() {
            tracing::warn!(
                "what `troth disk` said of this server is ignored, since {} does not show that it is unused. If it is still \
                 true, run the command again, on this machine and in this container",
                shared_memory().display()
            );
        }
        if is_bound_stale {
            self.revoke_bounds()?;
        } else if self.bound().is_none() {
            self.bound_token.erase()?;
        }

        match mark.zip(found).filter(|_| !self.is_in_doubt()) {
            Some((mark, clearance)) if is_vouched => {
                // The word may be for a copy. An incarnation that is not before the last vote has each start announce a
                // higher one. This comes first, so that a crash cannot leave the copy unannounced.
                let incarnation = troth_node::consensus::incarnation_at(mark.vote.view, self.incarnation);
                if self.incarnation < Some(incarnation) {
                    self.record_incarnation(incarnation)?;
                }
                self.write_alone(mark.vote, mark.promise)?;
                (self.clearance, self.was_vouched_for) = (Some(clearance), true);
            }
            _ if is_vouched || every_start_is_a_restore => self.record_doubt()?,
            Some((_, clearance)) => self.clearance = Some(clearance),
            None if is_first_start => {
                self.write_first_mark()?;
                self.clearance = Some(Clearance::default());
            }
            None => {}
        }
        // This follows the first mark, so that no crash leaves the folder with neither.
        self.first_start_token.erase()?;
        if every_start_is_a_restore {
            // It holds for this start alone.
            self.remove_bounds()?;
        }
        if let (Some(note), Some((_, mark))) = (&self.note, self.genuine())
            && !self.is_in_doubt()
            && !note.exists()
            && needs_note(&self.path)?
        {
            note.write(mark.identity);
        }
        if self.clearance.is_none() {
            // An old copy could match a snapshot that lacks what this start will promise.
            return self.copy.token.erase();
        }
        // A crash may have left the record ahead of its copy, or not yet durable, and the journal's votes are about to leave.
        sync(&self.path)?;
        self.update_copy()
    }

    /// It is `None` while the server is suspect.
    pub fn clearance(&self) -> Option<Clearance> {
        self.clearance
    }

    /// Writes the copy in memory, or with `None` erases it. A record that is in doubt or missing gets no clearance.
    pub fn set_clearance(&mut self, clearance: Option<Clearance>) -> io::Result<()> {
        self.clearance = clearance.filter(|_| matches!(self.vote_record(), VoteRecord::Last(_)));
        if let Some((_, mark)) = self.genuine().filter(|(_, mark)| self.clearance.is_some() && mark.previous.is_none())
        {
            // No copy matches the mark of an earlier release.
            self.write_alone(mark.vote, mark.promise)?;
        }
        self.update_copy()
    }

    fn update_copy(&mut self) -> io::Result<()> {
        match self.genuine().map(|(_, mark)| mark).zip(self.clearance) {
            Some((mark, clearance)) => self.copy.write_or_erase(mark, clearance),
            None => self.copy.token.erase_own(),
        }
    }

    fn erase_tokens(&mut self) -> io::Result<()> {
        [&mut self.copy.token, &mut self.first_start_token, &mut self.bound_token, &mut self.drawn_token]
            .into_iter()
            .try_for_each(Token::erase)
    }

    pub fn vote_record(&self) -> VoteRecord {
        match self.genuine() {
            _ if self.is_in_doubt() => VoteRecord::Doubtful,
            Some((_, mark)) => VoteRecord::Last(mark.vote),
            None => VoteRecord::Missing,
        }
    }

    /// The last vote in any mark, be that genuine or not.
    pub fn named_vote(&self) -> Option<Step> {
        self.entries.iter().filter_map(|entry| Some(entry.mark?.vote)).max()
    }

    /// The last promise in any mark, be that genuine or not.
    pub fn last_promise(&self) -> Step {
        self.entries.iter().filter_map(|entry| Some(entry.mark?.promise)).max().unwrap_or_default()
    }

    /// Stops any other copy that runs on this machine from signing. Call it before the server asks its peers how far it may
    /// have voted, since their answers then cover all that the other has signed.
    pub fn note_start(&mut self) -> io::Result<()> {
        if self.has_later_start() {
            // This process has been replaced, and a state sync does not change that.
            return self.record_doubt();
        }
        let may_be_copy = self.was_vouched_for || !matches!(self.vote_record(), VoteRecord::Last(_));
        self.start = self.note.as_ref().map(|note| (note.of_starts(&self.server), rand::random()));
        // A server that has never been copied leaves nothing outside its folder.
        if let Some((note, number)) = self.start.as_ref().filter(|(note, _)| may_be_copy || note.exists())
            && !note.write(*number)
        {
            // An old note that can be neither replaced nor removed must not pass for a later one.
            self.start = None;
        }
        Ok(())
    }

    /// Once a process has voted, nothing but a copy can put its record in doubt.
    pub fn has_later_start(&self) -> bool {
        self.has_voted && self.is_in_doubt()
            || self.start.as_ref().is_some_and(|(note, number)| note.names_other_than(*number))
    }

    /// Makes `vote` the record, durably, and ends any doubt.
    pub fn record(&mut self, vote: Step) -> io::Result<()> {
        let promise = Some(self.last_promise()).filter(|&promise| promise > vote).unwrap_or_default();
        self.write(vote, promise, false)?;
        if !std::mem::replace(&mut self.has_voted, true) {
            restart_call::forget_lapsed(self.dir())?;
        }
        self.update_copy()
    }

    /// Raises the last promise, durably. The server's silence has not passed yet, so a doubt and a bound stay.
    pub fn record_promise(&mut self, promise: Step) -> io::Result<()> {
        let vote = match self.genuine() {
            Some((_, mark)) if mark.promise >= promise => return self.update_copy(),
            Some((_, mark)) => mark.vote,
            // It may have lost later votes, which the new mark will not show.
            None => self.record_doubt().map(|()| self.named_vote().unwrap_or_default())?,
        };
        self.write_alone(vote, promise.max(self.last_promise()))?;
        self.update_copy()
    }

    /// Puts the record in doubt, durably, until the next vote. That ends its clearance.
    pub fn record_doubt(&mut self) -> io::Result<()> {
        self.doubt()?;
        self.entries.push(Entry { path: self.path.join(RESTORED), mark: None, is_genuine: false, bound: None });
        self.set_clearance(None)
    }

    /// The same as an epoch begins, for a process that has not been replaced. Its votes so far were in other epochs.
    pub fn begin_epoch_in_doubt(&mut self) -> io::Result<()> {
        self.record_doubt().map(|()| self.has_voted = false)
    }

    /// The last vote or promise that makes this server abstain. A vote in a record that is in doubt does not.
    pub fn binding_step(&self) -> Step {
        let vote = if let VoteRecord::Last(vote) = self.vote_record() { vote } else { Step::default() };
        vote.max(self.last_promise())
    }

    /// The views of another history say nothing of this one, which could take as long to reach them as its backup was old. So the
    /// server finds out from its peers how far it may have voted, as a restored one does.
    pub fn note_other_history(&mut self) -> io::Result<()> {
        let has_promised = self.last_promise() != Step::default();
        if self.allows_second_history() || self.binding_step() == Step::default() {
            return Ok(());
        }
        self.begin_epoch_in_doubt()?;
        if has_promised {
            self.write_beside(|entry| entry.mark.is_none(), self.named_vote().unwrap_or_default(), Step::default())?;
        }
        Ok(())
    }

    /// Whether this process began with an operator's word, and has not been asked that before.
    pub fn take_vouching(&mut self) -> bool {
        !std::mem::replace(&mut self.is_vouching_taken, true) && self.was_vouched_for
    }

    pub fn incarnation(&self) -> Option<u64> {
        self.incarnation
    }

    /// Whether `committed` was this candidate's own incarnation, and it has drawn later ones only to end a suspicion.
    pub fn has_committed_incarnation(&self, committed: Option<u64>) -> bool {
        self.earlier_incarnation == Some(committed.unwrap_or(0))
    }

    /// Replaces the view of the highest incarnation that this folder knows of, durably.
    pub fn record_incarnation(&mut self, view: u64) -> io::Result<()> {
        self.write_incarnation(view, self.earlier_incarnation.filter(|_| self.incarnation == Some(view)))
    }

    fn write_incarnation(&mut self, view: u64, earlier: Option<u64>) -> io::Result<()> {
        let path = self.incarnation_path(view, earlier);
        self.create()?;
        let mut file = File::create(&path)?;
        file.write_all(self.server.as_bytes())?;
        file.sync_all()?;
        let old = self.incarnation.map(|old| self.incarnation_path(old, self.earlier_incarnation));
        old.filter(|old| *old != path).map_or(Ok(()), |old| remove(&old))?;
        sync(&self.path)?;
        (self.incarnation, self.earlier_incarnation) = (Some(view), earlier);
        Ok(())
    }

    fn incarnation_path(&self, view: u64, earlier: Option<u64>) -> PathBuf {
        self.path
            .join(format!("{INCARNATION}{view}{}", earlier.map(|earlier| format!("-{earlier}")).unwrap_or_default()))
    }

    pub fn liars_max(&self) -> Option<usize> {
        self.bound()?.liars_max
    }

    /// Whether the server was vouched for despite lost votes, and has not voted since.
    pub fn allows_second_history(&self) -> bool {
        self.bound().is_some_and(|bound| bound.liars_max.is_none())
    }

    /// Whom it must hear before it takes part in a second history.
    pub fn awaited(&self) -> &Awaited {
        &self.awaited
    }

    /// How many peers may offer too old a state, if its operator has said so. For a second history one offer must do, since only
    /// one backup may be left.
    pub fn false_offers_max(&self) -> Option<usize> {
        Some(self.bound()?.liars_max.unwrap_or(0))
    }

    fn bound(&self) -> Option<Bound> {
        self.entries.iter().filter_map(|entry| entry.bound).max_by_key(|bound| bound.liars_max)
    }

    /// Writes the mark, and removes nothing else.
    fn write_alone(&mut self, vote: Step, promise: Step) -> io::Result<()> {
        let mark = self.genuine().map(|(path, _)| path.to_owned());
        self.write_beside(|entry| Some(&entry.path) != mark.as_ref(), vote, promise)
    }

    fn write_beside(&mut self, is_kept: impl Fn(&Entry) -> bool, vote: Step, promise: Step) -> io::Result<()> {
        let kept = Vec::from_iter(self.entries.extract_if(.., |entry| is_kept(entry)));
        let written = self.write(vote, promise, false);
        self.entries.extend(kept);
        written.map(drop)
    }

    /// This mark succeeds none, so it needs no note.
    fn write_first_mark(&mut self) -> io::Result<()> {
        let note = self.note.take().inspect(Note::remove);
        let written = self.write_beside(|entry| entry.bound.is_some(), Step::default(), Step::default());
        self.note = note;
        written
    }

    fn vouch(&mut self, despite_lost_votes: bool) -> io::Result<()> {
        if self.allows_second_history() && !despite_lost_votes {
            return Err(io::Error::other(
                "`--despite-lost-votes` has erased the record of this server's votes. To take that back, run `troth disk \
                 restored` first. To go on with the restart, give that option again",
            ));
        }
        restart_call::revive(self.dir())?;
        let (vote, promise) = if despite_lost_votes {
            Default::default()
        } else {
            (self.named_vote().unwrap_or_default(), self.last_promise())
        };
        self.erase_tokens()?;
        // A vouching without its copy puts the record in doubt, so a command that cannot write one must fail before that.
        self.copy.token.write(Fingerprint(rand::random()), "")?;
        let mark = self.write(vote, promise, true)?;
        if despite_lost_votes {
            self.begin_second_history()?;
        }
        self.copy.write(mark, Clearance::default())
    }

    fn bound_liars(&mut self, liars: usize) -> io::Result<()> {
        self.revoke_bounds()?;
        self.write_bound(&format!("{LIARS}{liars}-"))
    }

    /// The views of the first history say nothing of incarnations in the second.
    fn begin_second_history(&mut self) -> io::Result<()> {
        let earlier = self.earlier_incarnation.take();
        self.incarnation.take().map_or(Ok(()), |view| remove(&self.incarnation_path(view, earlier)))?;
        self.write_bound(SECOND_HISTORY)
    }

    fn write_bound(&mut self, prefix: &str) -> io::Result<()> {
        self.remove_bounds()?;
        let (draft, (inode, birth)) = self.draft()?;
        if prefix == SECOND_HISTORY {
            self.awaited.write(&draft)?;
        }
        let last_move = last_move(&self.path)?;
        let path = self.path.join(format!("{prefix}{last_move}-{inode}-{birth}"));
        fs::rename(draft, &path)?;
        sync(&self.path)?;
        self.bound_token.write(Fingerprint::of(&path), "")
    }

    fn revoke_bounds(&mut self) -> io::Result<()> {
        if self.allows_second_history() {
            // That word has erased the record, so without a doubt the disk would pass for whole.
            self.record_doubt()?;
            restart_call::let_lapse(self.dir())?;
        }
        self.remove_bounds()?;
        self.entries.retain(|entry| entry.bound.is_none());
        Ok(())
    }

    /// Removes them from the disk and from the machine's memory. This process still knows them.
    fn remove_bounds(&mut self) -> io::Result<()> {
        self.bound_token.erase()?;
        self.entries.iter().filter(|entry| entry.bound.is_some()).try_for_each(|entry| remove(&entry.path))?;
        self.create().and_then(|()| sync(&self.path))
    }

    /// The server's folder.
    fn dir(&self) -> &Path {
        self.path.parent().expect("it is in that folder")
    }

    fn read(dir: &Path) -> io::Result<Self> {
        let dir = &dir.canonicalize()?;
        let (path, server, mut entries, mut incarnation) = (dir.join(VOTED), server_of(dir), Vec::new(), None);
        let listed = if path.try_exists()? { Some(fs::read_dir(&path)?) } else { None };
        for entry in listed.into_iter().flatten() {
            let entry = entry?;
            let as_incarnation =
                entry.file_name().to_str().and_then(|name| all_numbers(name.strip_prefix(INCARNATION)?));
            if let Some([view, earlier @ ..]) = as_incarnation.as_deref() {
                // One of another key or network does not count. To know of too few incarnations can only cause a wait.
                let is_own = fs::read(entry.path()).is_ok_and(|of| of == server.as_bytes());
                incarnation = incarnation.max(is_own.then_some((*view, earlier.first().copied())));
                continue;
            }
            // An older mark names no server.
            let is_own =
                !fs::read(entry.path().join(INNER_FILE)).is_ok_and(|of| !of.is_empty() && of != server.as_bytes());
            let mark = entry.file_name().to_str().and_then(Mark::parse).filter(|_| is_own);
            let is_genuine = mark.is_some_and(|mark| identity(&entry.path()).is_ok_and(|is| is == mark.identity));
            entries.push(Entry {
                path: entry.path(),
                mark,
                is_genuine,
                bound: read_bound(&entry.path()).filter(|_| is_own),
            });
        }
        let marks = entries.iter().filter_map(|entry| Some((entry.is_genuine, entry.mark?)));
        let family = marks.max_by_key(|&(is_genuine, mark)| (is_genuine, mark.vote)).map(|(_, mark)| mark.family);
        let word = entries.iter().find(|entry| entry.bound.is_some());
        Ok(Self {
            awaited: word.map(|word| Awaited::read(&word.path)).transpose()?.unwrap_or_default(),
            copy: MemoryCopy::of(&server, dir)?,
            clearance: None,
            first_start_token: Token::of("first-start", &server, dir)?,
            drawn_token: Token::of("drawn", &server, dir)?,
            bound_token: Token::of("bound", &server, dir)?,
            note: Note::of(dir),
            path,
            entries,
            family,
            server,
            incarnation: incarnation.map(|(view, _)| view),
            earlier_incarnation: incarnation.and_then(|(_, earlier)| earlier),
            drawn_incarnation: None,
            was_vouched_for: false,
            is_vouching_taken: false,
            has_voted: false,
            start: None,
        })
    }

    /// A copy that had run in this folder's place would have used up its token, and replaced its note. That says nothing
    /// of a folder that holds the note, since the note moves with it.
    fn is_moved(&self, since: u64, has_token: bool) -> io::Result<bool> {
        let is_own = |note: &&Note| self.genuine().is_some_and(|(_, mark)| note.names(mark.identity));
        let own_note = self.note.as_ref().filter(is_own);
        is_moved(&self.path, since, |folder| match own_note {
            _ if has_token => Some(Witness::Memory),
            Some(note) if note.is_outside(folder) => Some(Witness::Note),
            _ => None,
        })
    }

    fn is_succeeded(&self, mark: Mark) -> bool {
        self.notes(mark.family).any(|note| note.names_other_than(mark.identity))
    }

    fn notes(&self, family: u64) -> impl Iterator<Item = Note> {
        self.note.iter().flat_map(move |note| [note.clone(), note.of_family(family)])
    }

    fn genuine(&self) -> Option<(&Path, Mark)> {
        self.entries.iter().find(|entry| entry.is_genuine).and_then(|entry| Some((entry.path.as_path(), entry.mark?)))
    }

    /// A copy of a mark without a vote says nothing: every folder has one before its first start.
    fn is_in_doubt(&self) -> bool {
        let is_harmless = |entry: &Entry| match entry.mark {
            Some(mark) => entry.is_genuine || mark.is_blank(),
            None => entry.path.ends_with(DRAFT) || entry.bound.is_some(),
        };
        !self.entries.iter().all(is_harmless) || self.entries.iter().filter(|entry| entry.is_genuine).count() > 1
    }

    fn doubt(&self) -> io::Result<()> {
        self.create()?;
        // One that is there may be root's, which the server cannot open for writing.
        if !self.path.join(RESTORED).try_exists()? {
            File::create(self.path.join(RESTORED))?;
        }
        sync(&self.path)
    }

    /// The grounds for a doubt go last, so that a crash before then leaves the doubt.
    fn write(&mut self, vote: Step, promise: Step, is_vouched: bool) -> io::Result<Mark> {
        self.forget_drawn_incarnation()?;
        let (old, identity) = match self.genuine() {
            Some((path, mark)) => (path.into(), mark.identity),
            None => self.draft()?,
        };
        let previous = Some(self.genuine().map(|(path, _)| Fingerprint::of(path)).unwrap_or_default());
        let is_routine = self.entries.len() == 1 && self.genuine().is_some_and(|(_, mark)| !mark.is_vouched);
        let family = *self.family.get_or_insert(family_of(identity));
        if !is_routine {
            self.notes(family).for_each(|note| _ = note.write(identity));
        }
        let mark = Mark { vote, is_vouched, last_move: last_move(&self.path)?, identity, family, promise, previous };
        let path = self.path.join(mark.name());
        fs::rename(&old, &path)?;
        sync(&self.path)?;
        self.entries.retain(|entry| entry.path != old && entry.path != path);
        if !self.entries.is_empty() {
            self.entries.iter().try_for_each(|entry| remove(&entry.path))?;
            sync(&self.path)?;
        }
        if self.bound().is_some() {
            self.bound_token.erase()?;
        }
        self.entries = vec![Entry { path, mark: Some(mark), is_genuine: true, bound: None }];
        Ok(mark)
    }

    fn draft(&self) -> io::Result<(PathBuf, (u64, u64))> {
        let draft = self.path.join(DRAFT);
        self.create()?;
        remove(&draft)?;
        create_for_the_server(&draft)?;
        let mut inner = File::create(draft.join(INNER_FILE))?;
        inner.write_all(self.server.as_bytes())?;
        inner.sync_all()?;
        sync(&draft)?;
        Ok((draft.clone(), identity(&draft)?))
    }

    fn create(&self) -> io::Result<()> {
        if !self.path.is_dir() {
            create_for_the_server(&self.path)?;
        }
        sync(&self.path.join(".."))
    }
}

/// An operator may be root, and the server must be able to empty the folder.
fn create_for_the_server(folder: &Path) -> io::Result<()> {
    fs::create_dir(folder)?;
    let owner = fs::metadata(folder.join(".."))?;
    if rustix::process::geteuid().is_root() && owner.uid() != 0 {
        std::os::unix::fs::lchown(folder, Some(owner.uid()), Some(owner.gid()))?;
    }
    Ok(())
}

fn server_of(dir: &Path) -> String {
    let key = parse(&dir.join(KEY), SecretKey::from_hex).map(|key| key.public().to_string());
    let network = parse(&dir.join(NETWORK), |text| serde_json::from_str::<Network>(text)).map(|it| it.id.to_string());
    key.unwrap_or_default() + &network.unwrap_or_default()
}

fn read_bound(path: &Path) -> Option<Bound> {
    let name = path.file_name()?.to_str()?;
    let (liars_max, rest) = match name.strip_prefix(LIARS).and_then(|rest| rest.split_once('-')) {
        Some((liars, rest)) => (Some(liars.parse().ok()?), rest),
        None => (None, name.strip_prefix(SECOND_HISTORY)?),
    };
    let [last_move, inode, birth] = numbers(rest)?;
    (identity(path).ok()? == (inode, birth)).then_some(Bound { liars_max, last_move })
}

/// The inode number is a file's, since overlay file systems do not keep those of folders. The birth time is a folder's,
/// since no hard link can share that. Where there are no birth times, the file's change time serves: no program can set it.
fn identity(mark: &Path) -> io::Result<(u64, u64)> {
    let file = fs::symlink_metadata(mark.join(INNER_FILE))?;
    let birth = fs::symlink_metadata(mark)?.created().ok().and_then(|birth| birth.duration_since(UNIX_EPOCH).ok());
    let birth = birth.filter(|birth| !birth.is_zero());
    Ok((file.ino(), birth.map_or_else(|| change_time(&file), |birth| birth.as_nanos() as u64)))
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn remove(path: &Path) -> io::Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

#[cfg(test)]
mod tests;
