//! The engine writes each log here and opens it again, so these tests also pin its formats.

use commonware_codec::Encode;
use commonware_consensus::{
    simplex::types::{Finalize, Proposal},
    types::{Epoch, Round, View},
};
use commonware_cryptography::{Crc32, Digestible, blake3::Digest, certificate::Verifier};
use commonware_parallel::Sequential;
use commonware_runtime::{
    Blob, ReadOptions, Runner, Storage, Supervisor, WriteOptions,
    deterministic::{self, Context},
};
use commonware_storage::{
    archive::{Archive, Identifier, prunable},
    translator::EightCap,
};
use commonware_utils::non_empty;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::ops::Range;
use troth_model::{Hash, Height, SecretKey, Timestamp};

use super::{BLOCKS, CERTIFICATES, LogLayout, reindex};
use crate::{
    Limits, Timing,
    block::{Block, Boundary, Chain, Head},
    consensus::{Archives, ConsensusContext, Finalization, Scheme, log::archive},
    fixtures::founding,
};

const PER_SECTION: u64 = 170;
const COUNT: u64 = 260;

type Stored<V> = prunable::Archive<EightCap, Context, Digest, V>;
type History = Vec<(Block, Finalization)>;

/// Each has a new cache of pages, as after a restart.
fn layout() -> LogLayout {
    let limits = Limits { blocks_per_file: PER_SECTION.try_into().unwrap(), ..Limits::default() };
    LogLayout::new(Chain::new(&founding()).unwrap(), 0, &limits)
}

/// `edit` may change each head before its child names it.
fn history(edit: impl Fn(&mut Head)) -> History {
    let epoch = crate::Epoch::first(&founding());
    let schemes = [1, 2, 3].map(|seed| {
        let consensus_context =
            ConsensusContext::new(&epoch, &SecretKey::from_seed([seed; 32]), Timing::default(), Limits::default());
        consensus_context.unwrap().scheme.open_above(0)
    });
    let (chain, mut parent) = (layout().chain, Hash::default());
    let make = |height| {
        let mut head = Head { height: Height(height), parent, ..Head::first(&founding()) };
        edit(&mut head);
        parent = head.hash();
        let proposal =
            Proposal::new(Round::new(Epoch::zero(), View::new(height + 9)), View::new(height), Digest(parent.0));
        let votes = schemes.each_ref().map(|scheme| Finalize::sign(scheme, proposal.clone()).unwrap());
        let finalization = Finalization::from_finalizes(&schemes[0], non_empty![@&votes], &Sequential).unwrap();
        (Block::checked(&chain, head, Vec::new()).unwrap(), finalization)
    };
    (0..COUNT).map(make).collect()
}

async fn open(disk: &Context) -> (Stored<Block>, Stored<Finalization>) {
    let layout = layout();
    let blocks = archive(&layout, BLOCKS, layout.chain.clone());
    let certificates = archive(&layout, CERTIFICATES, Scheme::certificate_codec_config_unbounded());
    (
        Stored::init(disk.child("blocks"), blocks).await.unwrap(),
        Stored::init(disk.child("certificates"), certificates).await.unwrap(),
    )
}

async fn store(disk: Context, history: &History, heights: Range<u64>) {
    let (mut blocks, mut certificates) = open(&disk).await;
    for height in heights {
        let (block, finalization) = &history[height as usize];
        blocks = blocks.put(height, block.digest(), block).await.unwrap();
        certificates = certificates.put(height, block.digest(), finalization).await.unwrap();
    }
    blocks.sync().await.unwrap();
    certificates.sync().await.unwrap();
}

async fn edit(disk: &Context, (archive, kind, section): (&str, &str, u64), change: impl FnOnce(&mut Vec<u8>)) {
    let (blob, len) = disk.open(&layout().partition(archive, kind), &section.to_be_bytes()).await.unwrap();
    let mut bytes = blob.read_at(0, len as usize, ReadOptions::default()).await.unwrap().coalesce().as_ref().to_vec();
    change(&mut bytes);
    blob.resize(bytes.len() as u64).await.unwrap();
    blob.write_at(0, bytes, WriteOptions::default()).await.unwrap();
    blob.sync().await.unwrap();
}

/// The heights of the blocks, and of the finalizations, that cannot be read. The engine must lack just the same after a start.
async fn lost(disk: Context, history: &History) -> [Vec<u64>; 2] {
    let (mut before, mut after) = (<[Vec<u64>; 2]>::default(), <[Vec<u64>; 2]>::default());
    let log = Archives::open(&disk, &layout()).await.unwrap();
    for (height, (block, finalization)) in (0..).zip(history) {
        let has_block =
            log.block(Height(height)).await.inspect(|found| assert_eq!(found.head(), block.head())).is_some();
        before[0].extend((!has_block).then_some(height));
        before[1]
            .extend((log.finalization(Height(height)).await != Some(finalization.encode().into())).then_some(height));
    }
    drop(log);
    reindex(&disk.child("reindex"), &layout()).await.unwrap();
    let (blocks, certificates) = open(&disk).await;
    for height in 0..COUNT {
        after[0].extend(blocks.get(Identifier::Index(height)).await.unwrap().is_none().then_some(height));
        after[1].extend(certificates.get(Identifier::Index(height)).await.unwrap().is_none().then_some(height));
    }
    assert_eq!(before, after, "the start has changed what can be read");
    after
}

/// The engine has been restarted once, so it knows some of each section to be synced.
fn with_log(history: &History, test: impl AsyncFnOnce(&Context)) {
    deterministic::Runner::default().start(async |disk| {
        store(disk.child("first"), history, 0..PER_SECTION + 20).await;
        store(disk.child("second"), history, PER_SECTION + 20..COUNT).await;
        test(&disk).await;
    });
}

#[test]
fn a_flipped_bit_costs_at_most_the_value_that_it_is_in() {
    let (history, mut random) = (history(|_| ()), StdRng::seed_from_u64(7));
    for case in 0..96 {
        let (archive, kind) = ([BLOCKS, CERTIFICATES][case % 2], ["keys", "values"][case / 2 % 2]);
        let section = [0, PER_SECTION][case / 4 % 2];
        with_log(&history, async |disk| {
            edit(disk, (archive, kind, section), |bytes| {
                let at = random.random_range(0..bytes.len());
                bytes[at] ^= 1 << random.random_range(0..8);
            })
            .await;
            // With its marks, the engine would find damage to an old section's value only when it is asked for that.
            if (kind, section) == ("values", 0) {
                disk.remove(&layout().partition(archive, "metadata"), None).await.unwrap();
            }
            let counts = lost(disk.child("damaged"), &history).await.map(|heights| heights.len());
            let expected = [BLOCKS, CERTIFICATES].map(|name| usize::from(name == archive && kind == "values"));
            assert_eq!(counts, expected, "case {case}");

            store(disk.child("fetched"), &history, 0..COUNT).await;
            assert_eq!(lost(disk.child("filled"), &history).await, [[0; 0]; 2], "case {case}");
        });
    }
}

/// A crash in the middle of a repair leaves the same.
#[test]
fn indexes_that_are_missing_or_cut_short_are_made_again() {
    let history = history(|_| ());
    with_log(&history, async |disk| {
        disk.remove(&layout().partition(BLOCKS, "keys"), None).await.unwrap();
        edit(disk, (CERTIFICATES, "keys", 0), |bytes| bytes.truncate(5000)).await;
        assert_eq!(lost(disk.child("damaged"), &history).await, [[0; 0]; 2]);
    });
}

#[test]
fn a_torn_last_block_is_no_sign_of_later_blocks_but_a_damaged_one_is() {
    let history = history(|_| ());
    for is_torn in [true, false] {
        with_log(&history, async |disk| {
            let spoil = |bytes: &mut Vec<u8>| if is_torn { _ = bytes.pop() } else { *bytes.last_mut().unwrap() ^= 1 };
            edit(disk, (BLOCKS, "values", PER_SECTION), spoil).await;
            let log = Archives::open(disk, &layout()).await.unwrap();
            assert_eq!(log.heights().next(), Some(Height(COUNT - 2)));
            assert_eq!(log.end(), Height(COUNT - 1 - u64::from(is_torn)));
            drop(log);
            assert_eq!(lost(disk.child("torn"), &history).await, [vec![COUNT - 1], vec![]]);
        });
    }
}

#[test]
fn a_block_that_is_hidden_in_a_damaged_one_is_not_taken_for_final() {
    const HOST: u64 = PER_SECTION + 40;
    const MARK: &[u8] = b"damage this";
    let stored = |block: &Block| [&block.encode()[..], &Crc32::checksum(&block.encode()).to_be_bytes()].concat();
    let parent = stored(&history(|_| ())[HOST as usize - 1].0);
    // A true copy of its parent comes first, so that a later search may begin just at the forged block.
    let history = history(|head| {
        if head.height == Height(HOST) {
            let forged = Block::checked(&layout().chain, Head { time: Timestamp(1), ..head.clone() }, Vec::new());
            head.boundary = Some(Boundary::Opening([MARK, &parent, &stored(&forged.unwrap())].concat()));
        }
    });
    with_log(&history, async |disk| {
        edit(disk, (BLOCKS, "keys", PER_SECTION), |bytes| bytes.fill(0)).await;
        edit(disk, (BLOCKS, "values", PER_SECTION), |bytes| {
            let at = bytes.windows(MARK.len()).position(|found| found == MARK).unwrap();
            let in_parent = bytes.windows(parent.len()).position(|found| found == parent).unwrap();
            bytes[in_parent..=at].fill(0);
        })
        .await;
        for start in ["damaged", "again"] {
            assert_eq!(lost(disk.child(start), &history).await, [vec![HOST], vec![]]);
        }
    });
}

/// The engine stops at such an error, where it would pass over a gap.
#[test]
#[should_panic(expected = "FC7:")]
fn an_old_damaged_block_is_only_a_gap() {
    with_log(&history(|_| ()), async |disk| {
        edit(disk, (BLOCKS, "values", 0), |bytes| bytes[1000] ^= 1).await;
        reindex(&disk.child("reindex"), &layout()).await.unwrap();
        let (blocks, _) = open(disk).await;
        for height in 0..COUNT {
            assert!(blocks.get(Identifier::Index(height)).await.is_ok(), "FC7: reading block {height} fails the log");
        }
    });
}

#[test]
fn the_newest_blocks_are_rechecked_although_a_new_section_has_just_begun() {
    let history = history(|_| ());
    let stored_bytes = history[PER_SECTION as usize - 1].0.encode().len() + 4;
    for later in [1, 0] {
        deterministic::Runner::default().start(async |disk| {
            store(disk.child("first"), &history, 0..PER_SECTION + 2).await;
            store(disk.child("second"), &history, PER_SECTION + 2..PER_SECTION + 4).await;
            let flip = |bytes: &mut Vec<u8>| *bytes.iter_mut().nth_back(later * stored_bytes).unwrap() ^= 1;
            edit(&disk, (BLOCKS, "values", 0), flip).await;
            let missing = [PER_SECTION - 1 - later as u64].into_iter().chain(PER_SECTION + 4..COUNT);
            for start in ["damaged", "again"] {
                assert_eq!(lost(disk.child(start), &history).await[0], Vec::from_iter(missing.clone()));
            }
            store(disk.child("fetched"), &history, 0..COUNT).await;
            assert_eq!(lost(disk.child("filled"), &history).await, [[0; 0]; 2]);
        });
    }
}
