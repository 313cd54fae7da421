//! Any parts of an xlsx or ods workbook, with a NUL after each. They are packed here, so that their checksums are right.

use std::io::{Cursor, Write};
use zip::{CompressionMethod, ZipWriter, write::SimpleFileOptions};

use crate::typed_specimen::TYPED;

const XLSX: [(&str, &str); 6] = [
    (
        "xl/worksheets/sheet1.xml",
        r#"<worksheet><dimension ref="A1:C2"/><sheetData><row r="1"><c r="A1" t="s"><v>0</v></c><c r="B1" t="inlineStr"><is><t>day</t></is></c><c t="str"><v>amount</v></c></row><row r="2"><c r="A2"><v>1</v></c><c r="B2" s="1"><v>46085</v></c><c><f>1+1.5</f><v>2.5</v></c></row></sheetData></worksheet>"#,
    ),
    ("xl/sharedStrings.xml", r#"<sst uniqueCount="1"><si><t>id</t></si></sst>"#),
    (
        "xl/styles.xml",
        r#"<styleSheet><numFmts><numFmt numFmtId="164" formatCode="dd/mm/yy"/></numFmts><cellXfs><xf numFmtId="0"/><xf numFmtId="164"/></cellXfs></styleSheet>"#,
    ),
    (
        "xl/workbook.xml",
        r#"<workbook xmlns:r="http://schemas.openxmlformats.org/officeDocument/2006/relationships"><workbookPr date1904="0"/><sheets><sheet name="a" sheetId="1" r:id="r1"/></sheets></workbook>"#,
    ),
    (
        "xl/_rels/workbook.xml.rels",
        r#"<Relationships><Relationship Id="r1" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/worksheet" Target="worksheets/sheet1.xml"/></Relationships>"#,
    ),
    (
        "_rels/.rels",
        r#"<Relationships><Relationship Id="r1" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/officeDocument" Target="xl/workbook.xml"/></Relationships>"#,
    ),
];

const ODS: [(&str, &str); 3] = [
    (
        "content.xml",
        r#"<office:spreadsheet><table:table table:name="a"><table:table-row><table:table-cell office:value-type="string"><text:p>id<text:s text:c="1"/></text:p></table:table-cell></table:table-row><table:table-row table:number-rows-repeated="2"><table:table-cell table:number-columns-repeated="1" office:value-type="float" office:value="1"/></table:table-row></table:table></office:spreadsheet>"#,
    ),
    ("mimetype", "application/vnd.oasis.opendocument.spreadsheet"),
    ("META-INF/manifest.xml", "<manifest:manifest/>"),
];

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds =
        crate::inputs([&XLSX[..], &ODS].map(|parts| Vec::from_iter(parts.iter().map(|part| part.1)).join("\0")));
    seeds.iter().for_each(|seed| assert!(rows_in(seed).unwrap() > 0));
    seeds
}

pub fn run(bytes: &[u8]) {
    drop(rows_in(bytes));
}

fn rows_in(bytes: &[u8]) -> Result<usize, String> {
    let parts = Vec::from_iter(bytes.split(|&byte| byte == 0));
    let mut archive = ZipWriter::new(Cursor::new(Vec::new()));
    for ((name, _), part) in if parts.len() > ODS.len() { &XLSX[..] } else { &ODS }.iter().zip(parts) {
        archive.start_file(*name, SimpleFileOptions::default().compression_method(CompressionMethod::Stored)).unwrap();
        archive.write_all(part).unwrap();
    }
    let (table, file) = (TYPED.0.catalogue().find("gifts").unwrap().1, archive.finish().unwrap().into_inner());
    troth_import::reader::fuzzing::read_rows(table, "", &file).map_err(|error| format!("{error:#}"))
}
