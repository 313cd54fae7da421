//! Applying a patch to a packed base, while decoding only the pages that it touches.
//!
//! A page is a subtree. So for an edit elsewhere, one row with the page's first fork can stand for all of it.

use super::rows::{Page, RowList};
use crate::{
    Shape,
    columnar::{Columnar, Decoded},
    run::{self, Item, Items, Selection},
    segment::{Patch, PatchParts},
    shape::Keys,
};
use std::slice;
use troth_model::Malformed;

const MALFORMED: Malformed = Malformed("patch");

/// The pages of the patched base, each with its seal.
pub fn pages<'a>(shape: &Shape, image: &'a Columnar, patch: &'a Patch) -> Result<Vec<(Page, &'a [u8])>, Malformed> {
    let PatchParts { removed, added, mut changed_pages } = patch.parts()?;
    let (groups, decoded) = (image.pages(), decode_edited(shape, image, &removed, &added)?);

    // The `origin` of an item is the number of its stored page.
    let mut kept = Selection::with_capacity(groups.len());
    for ((number, group), decoded) in (0..).zip(groups).zip(&decoded) {
        let of_page = |item| Item { origin: Some(number), ..item };
        let Some(decoded) = decoded else {
            kept.offer(of_page(Item::new(&[], group.fork)), true);
            continue;
        };
        for (position, &item) in group.rows.clone().zip(&*decoded.items()) {
            kept.offer(of_page(item), !removed.contains(&(position as u64)));
        }
    }
    let items = run::insert(shape, &kept.items, added.iter().copied())?;

    let (mut pages, mut rest, mut position) = (Vec::with_capacity(groups.len() + 2), &items[..], 0);
    let mut changed = PatchParts::next_changed_page(&mut changed_pages)?;
    while let Some(first) = rest.first() {
        let (rows, seal, is_changed) = match changed.filter(|&(start, ..)| start == position) {
            Some((_, rows, seal)) => (rows, seal, true),
            None => {
                let group = &groups[usize::from(first.origin.ok_or(MALFORMED)?)];
                (group.rows.len() as u16, image.seal(group), false)
            }
        };
        let span = position as u16..(position as u16).checked_add(rows).ok_or(MALFORMED)?;
        let page = match first.origin {
            Some(number) if first.row.is_empty() && !is_changed => {
                rest = &rest[1..];
                Page::stored(span, first.fork, number)
            }
            _ => Page::listed(span, first.fork, take_rows(image, &mut rest, rows.into())?),
        };
        if is_changed {
            changed = PatchParts::next_changed_page(&mut changed_pages)?;
        }
        pages.push((page, seal));
        position += usize::from(rows);
    }
    Ok(pages)
}

/// Decodes each page that loses a row, or has the row that a new key will be compared with.
fn decode_edited(
    shape: &Shape,
    image: &Columnar,
    removed: &[u64],
    added: &[&[u8]],
) -> Result<Vec<Option<Decoded>>, Malformed> {
    let groups = image.pages();
    let (mut is_edited, mut surviving) = (Vec::with_capacity(groups.len()), Selection::with_capacity(groups.len()));
    for (number, group) in (0..).zip(groups) {
        let lost = removed.iter().filter(|&&position| group.rows.contains(&(position as usize))).count();
        is_edited.push(lost > 0);
        surviving.offer(Item { origin: Some(number), ..Item::new(&[], group.fork) }, lost < group.rows.len());
    }
    let mut keys = Keys::new(shape);
    for row in added {
        let nearest = run::descend(surviving.items.iter().map(|page| page.fork), keys.of(row)?);
        if let Some(number) = surviving.items.get(nearest).and_then(|page| page.origin) {
            is_edited[usize::from(number)] = true;
        }
    }
    let decode = |(group, is_edited): (_, bool)| is_edited.then(|| image.decode(slice::from_ref(group))).transpose();
    groups.iter().zip(is_edited).map(decode).collect()
}

/// Takes exactly so many rows from the start of `items`. A page that has been merged with others is decoded only now.
fn take_rows(image: &Columnar, items: &mut &[Item], rows: usize) -> Result<RowList, Malformed> {
    let (mut taken, mut count) = (Vec::with_capacity(rows), 0);
    while count < rows {
        let item = items.split_off_first().ok_or(MALFORMED)?;
        let group = item.origin.filter(|_| item.row.is_empty()).map(|number| &image.pages()[usize::from(number)]);
        count += group.map_or(1, |group| group.rows.len());
        taken.push((item, group.map(|group| image.decode(slice::from_ref(group))).transpose()?));
    }
    let mut all = Items::with_capacity(count);
    for (item, decoded) in &taken {
        let first = all.len();
        match decoded {
            Some(decoded) => all.extend_from_slice(&decoded.items()),
            None => all.push(**item),
        }
        all[first].fork = item.fork;
    }
    (count == rows && rows > 0).then(|| RowList::new(&all)).ok_or(MALFORMED)
}
