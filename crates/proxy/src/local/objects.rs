//! The catalogue as PostgreSQL would have it: tables, indexes, constraints and types, each with an OID.

use super::value::Value;
use crate::{idioms, types};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::{collections::HashSet, sync::LazyLock};
use troth_model::{Annotations, Catalogue, Column, ColumnId, ReferentialActions, RuleKind, Table, Type};
use troth_sql::{Command, Heading, Kind, spell};

const SCHEMAS: [(i64, &str); 3] = [(PG_CATALOG, "pg_catalog"), (PUBLIC, "public"), (13_000, "information_schema")];
pub const PG_CATALOG: i64 = 11;
pub const PUBLIC: i64 = 2200;
const OF_DRIZZLE: (i64, &str) = (13_001, idioms::DRIZZLE);
/// Where PostgreSQL's own objects end.
const FIRST_OID: i64 = 16_384;
/// PostgreSQL adds the length of a header to that of a VARCHAR.
const HEADER_BYTES: i64 = 4;

/// Those that PostgreSQL puts in quotes when it writes them as names.
const KEYWORDS: &str = "\
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case \
    cast char character check coalesce collate collation column concurrently constraint create cross current_catalog \
    current_date current_role current_schema current_time current_timestamp current_user dec decimal default \
    deferrable desc distinct do else end except exists extract false fetch float for foreign freeze from full grant \
    greatest group grouping having ilike in initially inner inout int integer intersect interval into is isnull join \
    lateral leading least left like limit localtime localtimestamp national natural nchar none normalize not notnull \
    null nullif numeric offset on only or order out outer overlaps overlay placing position precision primary real \
    references returning right row select session_user setof similar smallint some substring symmetric table \
    tablesample then time timestamp to trailing treat trim true union unique user using values varchar variadic \
    verbose when where window with xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse \
    xmlpi xmlroot xmlserialize xmltable";

static QUOTED: LazyLock<HashSet<&str>> = LazyLock::new(|| KEYWORDS.split(' ').collect());

#[derive(Default)]
pub struct Objects<'a> {
    pub tables: Vec<(i64, &'a Table)>,
    pub views: Vec<View<'a>>,
    pub indexes: Vec<Index<'a>>,
    pub constraints: Vec<Constraint<'a>>,
    pub enumerations: Vec<(i64, &'a str, &'a [String])>,
    annotations: Option<&'a Annotations>,
    count: i64,
}

pub struct View<'a> {
    pub oid: i64,
    pub query: &'a str,
    /// A table with its name and its columns. A type that no column can have is TEXT there.
    pub shape: Table,
    headings: Vec<Heading>,
}

pub struct Index<'a> {
    pub oid: i64,
    pub name: &'a str,
    pub table: (i64, &'a Table),
    /// Each as it is written, with its column's number, or 0 if it is not a plain column.
    pub parts: Vec<(String, i64)>,
    /// That of a partial index, as SQL.
    pub condition: Option<String>,
    pub is_primary: bool,
    pub is_unique: bool,
}

pub struct Constraint<'a> {
    pub oid: i64,
    pub name: &'a str,
    pub table: (i64, &'a Table),
    /// `p`, `u`, `f` or `c`: a primary, unique or foreign key, or a check.
    pub kind: &'static str,
    pub columns: &'a [ColumnId],
    pub index: i64,
    pub parent: Option<((i64, &'a Table), &'a [ColumnId])>,
    pub actions: ReferentialActions,
    pub definition: String,
}

impl Constraint<'_> {
    /// Those of a key in their order, or those that a check reads.
    pub fn constrained_columns(&self) -> Vec<ColumnId> {
        let table = self.table.1;
        let checks = table.rules.iter().filter(|rule| self.kind == "c" && rule.name == self.name);
        let read = table.visible_columns().map(|(id, _)| id).filter(|&id| checks.clone().any(|it| it.kind.reads(id)));
        self.columns.iter().copied().chain(read).collect()
    }
}

impl<'a> Objects<'a> {
    pub fn new(catalogue: &'a Catalogue) -> Self {
        let mut objects = Self { annotations: Some(catalogue.annotations()), ..Self::default() };
        objects.tables = catalogue.tables().iter().map(|table| (objects.next_oid(), table)).collect();
        for table in objects.tables.clone().into_iter().filter(|(_, table)| !table.is_dropped()) {
            objects.add_indexes(table);
            objects.add_constraints(table);
            for column in table.1.declared() {
                if let Type::Enum { name, labels } = &column.kind
                    && objects.enumerations.iter().all(|(_, known, _)| known != name)
                {
                    let oid = objects.oid_of_enumeration(name);
                    objects.enumerations.push((oid, name, labels));
                }
            }
        }
        objects.tables.retain(|(_, table)| !table.is_dropped());
        catalogue.annotations().listed_views().for_each(|view| objects.add_view(view, catalogue));
        objects
    }

    pub fn schemas(&self) -> impl Iterator<Item = (i64, &'static str)> {
        SCHEMAS
            .into_iter()
            .chain(self.tables.iter().any(|(_, table)| schema_of(table) == OF_DRIZZLE).then_some(OF_DRIZZLE))
    }

    /// The tables, and then the views.
    pub fn relations(&self) -> impl Iterator<Item = (i64, &Table)> {
        let tables = self.tables.iter().map(|(oid, table)| (*oid, &**table));
        tables.chain(self.views.iter().map(|view| (view.oid, &view.shape)))
    }

    /// One whose query this version cannot read is left out.
    fn add_view(&mut self, view: &'a troth_model::View, catalogue: &Catalogue) {
        let sql = format!("SELECT * FROM {}", crate::copy::quoted(&view.name));
        let Ok(Command::Select(plan)) = troth_sql::parse(&sql, &[], catalogue) else { return };
        let column = |Heading { name, kind }: &Heading| {
            let kind = if let Kind::Of(kind) = kind { kind.clone() } else { Type::Text { chars_max: None } };
            Column::optional(name, kind)
        };
        let hidden = catalogue.tables()[0].columns[..ColumnId::HIDDEN].iter().cloned();
        let columns = hidden.chain(plan.headings.iter().map(column)).collect();
        let oid = self.next_oid();
        let shape = Table { columns, ..Table::new(&view.name) };
        self.views.push(View { oid, query: &view.query, shape, headings: plan.headings });
    }

    /// Drivers remember the OIDs of types, so these depend on the name, and not on how many objects the schema has gained.
    fn oid_of_enumeration(&self, name: &str) -> i64 {
        const FIRST: i64 = 1 << 30;
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(name);
        let mut oids = FIRST + (hash >> 35) as i64..;
        oids.find(|&oid| self.enumerations.iter().all(|&(taken, ..)| taken != oid)).expect("the OIDs never run out")
    }

    fn next_oid(&mut self) -> i64 {
        self.count += 1;
        FIRST_OID + self.count
    }

    fn add_indexes(&mut self, owner @ (_, table): (i64, &'a Table)) {
        for (n, index) in table.ready_indexes() {
            let key = if n == 0 { names(table, &table.primary_key) } else { troth_sql::index_key_text(index, table) };
            let part = |text: &str| {
                let column = table.column(&text.trim_matches('"').replace("\"\"", "\""));
                column
                    .filter(|column| column.index() >= ColumnId::HIDDEN)
                    .map_or((text.into(), 0), |column| (names(table, &[column]), number(column)))
            };
            let (oid, parts) = (self.next_oid(), parts(&key).map(part).collect());
            self.indexes.push(Index {
                oid,
                name: &index.name,
                table: owner,
                parts,
                condition: index.condition.as_ref().map(|condition| spell::condition(table, condition)),
                is_primary: n == 0,
                is_unique: n == 0,
            });
        }
    }

    fn add_constraints(&mut self, owner @ (_, table): (i64, &'a Table)) {
        let primary = format!("PRIMARY KEY ({})", names(table, &table.primary_key));
        self.add_constraint(owner, &table.indexes[0].name, "p", &table.primary_key, None, primary);
        for rule in &table.rules {
            let check = |text: String| ("c", &[][..], None, format!("CHECK ({text})"));
            let (kind, columns, parent, definition) = match &rule.kind {
                RuleKind::System
                | RuleKind::NoUpdate
                | RuleKind::NoDelete
                | RuleKind::NoUpdateOf(_)
                | RuleKind::Actions(_) => continue,
                RuleKind::Check(condition) => check(spell::condition(table, condition)),
                RuleKind::TextCheck { derived, condition } => check(spell::text_check(table, derived, condition)),
                RuleKind::UniqueIgnoringCase { columns, .. } | RuleKind::UniqueIgnoringUnicodeCase { columns, .. } => {
                    ("u", &columns[..], None, format!("UNIQUE ({})", spell::unique_key(table, &rule.kind)))
                }
                RuleKind::Balance(balance) => check(spell::balance(table, balance)),
                RuleKind::OwnedBy(column) => check(format!("OWNED BY ({})", names(table, &[*column]))),
                RuleKind::Unique(columns) => ("u", &columns[..], None, format!("UNIQUE ({})", names(table, columns))),
                RuleKind::References { columns, parent, parent_columns } => {
                    let parent = self.tables[usize::from(parent.0)];
                    let referred = format!("{}({})", quoted(&parent.1.name), names(parent.1, parent_columns));
                    let definition = format!(
                        "FOREIGN KEY ({}) REFERENCES {referred}{}",
                        names(table, columns),
                        table.actions_of(rule)
                    );
                    ("f", &columns[..], Some((parent, &parent_columns[..])), definition)
                }
            };
            self.add_constraint(owner, &rule.name, kind, columns, parent, definition);
        }
    }

    fn add_constraint(
        &mut self,
        table: (i64, &'a Table),
        name: &'a str,
        kind: &'static str,
        columns: &'a [ColumnId],
        parent: Option<((i64, &'a Table), &'a [ColumnId])>,
        definition: String,
    ) {
        // A foreign key may refer to more columns than a key has, and then goes by the primary key.
        let ((indexed, _), key) = parent.unwrap_or((table, columns));
        let is_key =
            |index: &Index| index.parts.iter().map(|part| part.1).eq(numbers(key)) || kind == "f" && index.is_primary;
        // In PostgreSQL, a UNIQUE and its index have one name. Here it has made an index whose name ends in `_idx`.
        let is_made =
            |index: &Index| !index.is_unique && index.name.trim_end_matches(char::is_numeric).ends_with("_idx");
        let suitable = self.indexes.iter_mut().filter(|index| index.table.0 == indexed && is_key(index));
        let index =
            suitable.min_by_key(|index| (index.name != name, kind == "u" && !is_made(index))).map_or(0, |index| {
                if kind == "u" && is_made(index) {
                    index.name = name;
                }
                index.is_unique |= kind == "u";
                index.oid
            });
        let oid = self.next_oid();
        let rule = table.1.rules.iter().find(|rule| rule.name == name);
        let actions = rule.map(|rule| table.1.actions_of(rule)).unwrap_or_default();
        self.constraints.push(Constraint { oid, name, table, kind, columns, index, parent, actions, definition });
    }

    /// The comment on a table's column of this number, or with 0 on the table.
    pub fn comment(&self, oid: Option<i64>, number: Option<i64>) -> Option<String> {
        let (_, table) = self.relations().find(|(known, _)| Some(*known) == oid)?;
        let column = match usize::try_from(number?).ok()? {
            0 => None,
            number => Some(table.declared().get(number - 1)?.name.as_str()),
        };
        self.annotations?.comment(&table.name, column).map(String::from)
    }

    /// The type and the modifier of the column that has this `number` in its `owner`.
    pub fn type_of(&self, owner: i64, number: i64, Column { kind, .. }: &Column) -> (i64, i64) {
        let in_view =
            self.views.iter().find(|view| view.oid == owner).map(|view| &view.headings[number as usize - 1].kind);
        match kind {
            Type::Enum { name, .. } => {
                (self.enumerations.iter().find(|known| known.1 == name).map_or(0, |known| known.0), -1)
            }
            _ if let Some(kind) = in_view => (types::of_kind(kind).into(), -1),
            Type::Text { chars_max: Some(max) } => (types::VARCHAR.into(), i64::from(*max) + HEADER_BYTES),
            _ => {
                let modifier = match *kind {
                    Type::Char { length } => i64::from(length) + HEADER_BYTES,
                    Type::Numeric { precision, scale } => {
                        (i64::from(precision) << 16 | i64::from(scale)) + HEADER_BYTES
                    }
                    Type::Time | Type::TimeWithoutZone | Type::PreciseTime { precision: ..6, .. } => {
                        kind.scale().into()
                    }
                    _ => -1,
                };
                (types::of_kind(&Kind::of(kind)).into(), modifier)
            }
        }
    }

    /// `None` for a type that is not known here, or a modifier that no column can have.
    pub fn spell_type(&self, oid: Option<i64>, modifier: Option<i64>) -> Option<String> {
        let name = self.find("regtype", &oid.into())?.text()?;
        let (oid, modifier) = (oid.and_then(|oid| u32::try_from(oid).ok()), modifier.unwrap_or(-1));
        match (oid, modifier.saturating_sub(HEADER_BYTES)) {
            _ if modifier < 0 => Some(name),
            (Some(types::VARCHAR | types::BPCHAR), length @ 1..) => Some(format!("{name}({length})")),
            (Some(types::NUMERIC), both @ 0x1_0000..0x27_0000) if both & 0xffff <= 38 => {
                Some(format!("{name}({},{})", both >> 16, both & 0xffff))
            }
            (Some(types::TIMESTAMP | types::TIMESTAMPTZ), _) if modifier <= 6 => {
                Some(name.replacen(' ', &format!("({modifier}) "), 1))
            }
            _ => None,
        }
    }

    /// The `regclass`, `regtype` or `regnamespace` with this name or OID.
    pub fn find(&self, class: &str, sought: &Value) -> Option<Value> {
        let mut known: Vec<(i64, String)> = match class {
            "regclass" => {
                let tables = self.relations().map(|(oid, table)| (oid, quoted(&table.name)));
                let own = (1..).zip(super::tables::names().map(String::from));
                tables.chain(self.indexes.iter().map(|index| (index.oid, quoted(index.name)))).chain(own).collect()
            }
            "regtype" => {
                let own =
                    types::BUILT_IN.iter().chain(types::VECTORS.iter().map(|(known, _)| known)).flat_map(|known| {
                        [
                            (known.oid.into(), known.spelling.into()),
                            (known.array.into(), format!("{}[]", known.spelling)),
                        ]
                    });
                own.chain(self.enumerations.iter().map(|(oid, name, _)| (*oid, quoted(name)))).collect()
            }
            _ => self.schemas().map(|(oid, name)| (oid, name.into())).collect(),
        };
        let text = sought.text()?;
        let in_schema = |schema| Some(text.strip_prefix(schema)?.trim_start().strip_prefix('.')?.trim_start());
        let name = ["pg_catalog", "public", "\"public\""].into_iter().find_map(in_schema).unwrap_or(&text);
        let oid = sought.int().ok().flatten().or(types::named(name).filter(|_| class == "regtype").map(i64::from));
        let name = if name.starts_with('"') { name.into() } else { name.to_lowercase() };
        known.retain(|(known, spelling)| {
            oid.map_or(spelling.trim_matches('"') == name.trim_matches('"'), |oid| oid == *known)
        });
        // PostgreSQL shows an OID that is nothing's as a number. But it has many types that are not known here.
        let unnamed = || match oid? {
            0 => Some((0, "-".into())),
            oid => (class != "regtype").then(|| (oid, oid.to_string())),
        };
        known.pop().or_else(unnamed).map(|(oid, name)| Value::Object(oid, name))
    }

    pub fn constraint_definition(&self, oid: Option<i64>) -> Option<&str> {
        self.constraints.iter().find(|constraint| Some(constraint.oid) == oid).map(|constraint| &*constraint.definition)
    }

    /// Of the whole, or of one part, counted from 1.
    pub fn index_definition(&self, oid: Option<i64>, part: Option<i64>) -> Option<String> {
        let Index { name, table: (_, table), parts, condition, is_unique, .. } =
            self.indexes.iter().find(|index| Some(index.oid) == oid)?;
        let parts: Vec<_> = parts.iter().map(|(text, _)| text.as_str()).collect();
        if let Some(part @ 1..) = part {
            return parts.get(part as usize - 1).map(|&text| text.into());
        }
        let condition = condition.as_ref().map_or(String::new(), |condition| format!(" WHERE ({condition})"));
        let unique = if *is_unique { "UNIQUE " } else { "" };
        Some(format!(
            "CREATE {unique}INDEX {} ON public.{} USING btree ({}){condition}",
            quoted(name),
            quoted(&table.name),
            parts.join(", ")
        ))
    }
}

/// Migration tools would drop whatever they do not know in `public`. They leave `pg_catalog` alone, and it is on every search path.
pub fn schema_of(table: &Table) -> (i64, &'static str) {
    match table.name.starts_with(idioms::DRIZZLE_PREFIX) {
        _ if table.is_system() => (PG_CATALOG, "pg_catalog"),
        true => OF_DRIZZLE,
        false => (PUBLIC, "public"),
    }
}

pub fn schema_of_enumeration(name: &str) -> (i64, &'static str) {
    if name.starts_with(troth_model::system::PREFIX) { (PG_CATALOG, "pg_catalog") } else { (PUBLIC, "public") }
}

/// Declared columns are counted from 1.
pub fn number(column: ColumnId) -> i64 {
    column.index() as i64 + 1 - ColumnId::HIDDEN as i64
}

pub fn numbers(columns: &[ColumnId]) -> Vec<i64> {
    columns.iter().copied().map(number).collect()
}

pub fn quoted(name: &str) -> String {
    let is_plain = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && name.starts_with(|first: char| !first.is_numeric())
        && !QUOTED.contains(name);
    if is_plain { troth_sql::quoted_name(name) } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

fn names(table: &Table, columns: &[ColumnId]) -> String {
    columns.iter().map(|column| quoted(&table.columns[column.index()].name)).collect::<Vec<_>>().join(", ")
}

/// Cuts an index's key at the commas outside brackets and quotes.
fn parts(key: &str) -> impl Iterator<Item = &str> {
    let (mut depth, mut in_quotes) = (0, false);
    let is_cut = move |letter| {
        match letter {
            '"' => in_quotes = !in_quotes,
            '(' if !in_quotes => depth += 1,
            ')' if !in_quotes => depth -= 1,
            _ => {}
        }
        letter == ',' && depth == 0 && !in_quotes
    };
    key.split(is_cut).map(str::trim)
}
