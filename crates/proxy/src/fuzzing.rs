//! For `troth-fuzz`: what the proxy reads, it writes in a form that it reads as the same.

use crate::{
    control::{Control, Words},
    copy::{self, Options},
    lists,
    types::{self, BUILT_IN, Field, Row, array, binary},
    unnest,
};

/// `data` is taken for a parameter of each type, and for the rows if `sql` is a `COPY`.
pub fn run(sql: &str, data: &[u8]) {
    for oid in BUILT_IN.iter().flat_map(|known| [known.oid, known.array]) {
        let Some(text) = binary::read(oid, data) else { continue };
        drop((binary::write(oid, &text), types::parameter(oid, Some(text))));
    }
    if let Some(items) = array::read(&String::from_utf8_lossy(data)) {
        assert_eq!(array::read(&array::write(items.clone())), Some(items));
    }
    let words = Words::new(sql);
    drop((lists::find(sql, &words), unnest::as_values(sql, &words)));
    let Ok(Some(Control::Copy(statement))) = words.control() else { return };
    let (options, fields) = (&statement.options, ["a", "b"].map(|name| Field { name: name.into(), oid: types::TEXT }));
    let Some(rows) = copied_rows(data, options, &fields) else { return };
    let mut written = options.header(&fields);
    assert!(rows.iter().all(|row| options.put_row(row.clone(), &fields, &mut written).is_ok()));
    options.put_trailer(&mut written);
    // As in PostgreSQL, an option about NULL can make a value look like one.
    assert!(sql.to_lowercase().contains("null") || copied_rows(&written, options, &fields) == Some(rows));
}

fn copied_rows(data: &[u8], options: &Options, fields: &[Field]) -> Option<Vec<Row>> {
    let mut rows = Vec::new();
    let decoded = copy::decode(data, options, fields, |row| {
        rows.push(row);
        Ok(())
    });
    decoded.is_ok().then_some(rows)
}
