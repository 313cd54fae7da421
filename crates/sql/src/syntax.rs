//! What the text says, before any name is looked up. Whatever an error may point at carries its span.

use std::sync::Arc;

use troth_model::{Change, Comparison, Decimal, Operator};

use crate::error::Span;
use crate::relation::{Frame, SetOperator};

/// Folded to lower case unless it was quoted.
#[derive(Clone, Debug)]
pub struct Name {
    pub text: String,
    pub span: Span,
}

#[derive(Debug)]
pub enum Statement {
    Select(Box<Select>),
    Explain(Box<Select>),
    Insert(Insert),
    Update(Update),
    Delete(Delete),
    Batch(Box<Batch>),
    Erase(Erase),
    Assert(Expr),
    Grant { key: Expr, name: Expr, proof: Expr, scope: Option<Box<Scope>> },
    AlterKey { key: Expr, scope: Box<Scope> },
    Revoke { key: Expr },
    Replace { old: Expr, new: Expr, consents: Vec<Expr> },
    Govern(Governance),
    Begin { is_read_only: bool },
    Commit,
    Rollback,
    Savepoint(crate::SavepointAction, Name),
}

#[derive(Debug)]
pub struct Scope {
    /// The writes and the tables of each FOR. Without tables, it is for all.
    pub privileges: Vec<(Vec<troth_model::WriteKind>, Option<Vec<Name>>)>,
    pub valid_until: Option<Expr>,
    pub quota_percent: Option<Expr>,
    pub span: Span,
}

#[derive(Debug)]
pub enum Governance {
    Propose { title: Expr, others: Vec<Change>, schema: SchemaScript, span: Span },
    Approve { proposal: Expr, relayed: Vec<Expr> },
    Enact { proposal: Expr },
    RevokeApproval { proposal: Expr },
    RevokeConsent { old: Expr, new: Expr },
}

/// What a proposal says about the schema.
#[derive(Debug, Default)]
pub struct SchemaScript {
    /// The text of all the statements, in which the queries of views have their places.
    pub text: String,
    pub first: SchemaStatements,
    /// Each alteration, with the statements between it and the next.
    pub later: Vec<(Alteration, SchemaStatements)>,
}

impl SchemaScript {
    /// The statements since the last alteration.
    pub fn last(&mut self) -> &mut SchemaStatements {
        self.later.last_mut().map_or(&mut self.first, |(_, statements)| statements)
    }

    pub fn definitions_mut(&mut self) -> impl Iterator<Item = &mut Definition> {
        let stages = [&mut self.first].into_iter().chain(self.later.iter_mut().map(|(_, statements)| statements));
        stages.flat_map(|statements| &mut statements.definitions)
    }

    pub fn alter(&mut self, alteration: Alteration) {
        self.later.push((alteration, SchemaStatements::default()));
    }
}

/// A statement that needs [`troth_model::Rules::has_alterations`], and that is read by the schema as all before it leave it.
#[derive(Debug)]
pub enum Alteration {
    Rename {
        table: Name,
        column: Option<Name>,
        to: Name,
    },
    DropTables {
        names: Vec<Name>,
        if_exists: bool,
        cascade: bool,
    },
    DropViews {
        names: Vec<Name>,
        if_exists: bool,
        cascade: bool,
    },
    DropColumn {
        table: Name,
        column: Name,
        if_exists: bool,
        cascade: bool,
    },
    SetType {
        table: Name,
        column: Name,
        of_type: TypeName,
    },
    SetDefault {
        table: Name,
        column: Name,
        default: Option<Expr>,
    },
    DropNotNull {
        table: Name,
        column: Name,
    },
    /// One with a default or NOT NULL.
    AddColumn(AddColumn),
    CreateView {
        name: Name,
        query: Span,
        or_replace: bool,
    },
    Comment {
        relation: Name,
        column: Option<Name>,
        text: Option<String>,
    },
}

/// Statements that only add to the schema or take indexes and constraints from it. Their order does not matter.
#[derive(Debug, Default)]
pub struct SchemaStatements {
    pub definitions: Vec<Definition>,
    pub added_labels: Vec<AddLabel>,
    pub added_columns: Vec<AddColumn>,
    pub dropped_indexes: Vec<DropIndex>,
    pub dropped_views: Vec<DropIndex>,
    pub dropped_constraints: Vec<DropConstraint>,
    /// The table and the column of each `SET NOT NULL`.
    pub required_columns: Vec<(Name, Name)>,
    /// The table and the column of each `SET ERASABLE`, and whether it has a salt.
    pub erasable_columns: Vec<(Name, Name, bool)>,
    /// They change the schema too, if a column has no marks yet.
    pub erasures: Vec<Erase>,
}

#[derive(Debug)]
pub struct Erase {
    pub columns: Vec<Name>,
    pub table: Name,
    pub filter: Expr,
}

#[derive(Debug)]
pub struct DropConstraint {
    pub table: Name,
    pub name: Name,
    pub if_exists: bool,
}

#[derive(Debug)]
pub struct AddLabel {
    pub enumeration: Name,
    pub if_not_exists: bool,
    pub label: Name,
    pub before: Option<Name>,
    pub after: Option<Name>,
}

#[derive(Debug)]
pub struct AddColumn {
    pub table: Name,
    pub if_not_exists: bool,
    pub column: ColumnDefinition,
    pub constraints: Vec<Constraint>,
}

#[derive(Debug)]
pub struct DropIndex {
    pub name: Name,
    pub if_exists: bool,
}

/// A set operation or a VALUES is held as `SELECT * FROM` it.
#[derive(Debug, Default)]
pub struct Select {
    pub with: Vec<CommonTable>,
    pub distinct: bool,
    pub distinct_on: Vec<Expr>,
    pub items: Vec<Item>,
    pub from: Option<Source>,
    pub joins: Vec<Join>,
    pub filter: Option<Expr>,
    pub group_by: Vec<Expr>,
    pub having: Option<Expr>,
    pub windows: Arc<[(Name, Over)]>,
    pub order_by: Vec<Order>,
    pub limit: Option<Expr>,
    pub offset: Option<Expr>,
    pub span: Span,
}

#[derive(Debug)]
pub enum Item {
    /// `*` or `table.*`
    Star {
        table: Option<Name>,
        span: Span,
    },
    Value {
        value: Expr,
        alias: Option<Name>,
    },
}

/// One query of a WITH.
#[derive(Debug)]
pub struct CommonTable {
    pub name: Name,
    pub columns: Vec<Name>,
    pub query: Select,
    pub may_recurse: bool,
}

#[derive(Debug)]
pub struct Source {
    pub origin: Origin,
    pub alias: Option<Name>,
    /// New names for its first columns.
    pub columns: Vec<Name>,
    pub time: Option<SystemTime>,
    pub span: Span,
}

impl Source {
    /// Its name, if it is a table or a view whose columns keep theirs.
    pub fn table(&self) -> Option<&Name> {
        if let (Origin::Table { name, .. }, []) = (&self.origin, &self.columns[..]) { Some(name) } else { None }
    }
}

#[derive(Debug)]
pub enum Origin {
    Table {
        name: Name,
        /// Whether `public.` comes before it, so that it is no query of WITH.
        is_qualified: bool,
    },
    Query {
        select: Box<Select>,
        is_lateral: bool,
    },
    /// Joins in brackets.
    Joined(Box<Source>, Vec<Join>),
    Function(Name, Vec<Expr>),
    Values(Vec<Vec<Expr>>),
    /// The operators apply from left to right.
    Set(Box<Select>, Vec<(SetOperator, Select)>),
}

#[derive(Debug)]
pub enum SystemTime {
    AsOfHeight(Expr),
    AsOfTime(Expr),
    All,
}

#[derive(Debug)]
pub struct Join {
    pub kind: JoinKind,
    pub source: Source,
    pub on: On,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    /// It binds less tightly than the others.
    Comma,
    Inner,
    Left,
    Right,
    Full,
}

#[derive(Debug)]
pub enum On {
    Always,
    Condition(Expr),
    Using(Vec<Name>),
    Natural,
}

#[derive(Debug)]
pub struct Order {
    pub by: Expr,
    pub descending: bool,
    pub nulls_first: Option<bool>,
}

#[derive(Debug)]
pub struct Insert {
    pub with: Vec<CommonTable>,
    pub table: Name,
    pub alias: Option<Name>,
    pub columns: Option<Vec<Name>>,
    /// It is empty if there is a `query`.
    pub rows: Vec<(Vec<Assigned>, Span)>,
    pub query: Option<Box<Select>>,
    pub on_conflict: Option<OnConflict>,
    pub returning: Vec<Item>,
}

#[derive(Debug)]
pub struct OnConflict {
    pub target: ConflictTarget,
    /// Empty for `DO NOTHING`.
    pub set: Vec<(Name, Assigned)>,
    pub filter: Option<Expr>,
    pub span: Span,
}

#[derive(Debug)]
pub enum ConflictTarget {
    Any,
    Columns(Vec<Name>),
    Constraint(Name),
}

#[derive(Debug)]
pub struct Update {
    pub target: Target,
    pub set: Vec<(Name, Assigned)>,
    pub returning: Vec<Item>,
}

/// `BATCH [size] [AFTER (key)]` and an UPDATE or a DELETE. Its parts are known by their places in the text.
#[derive(Debug)]
pub struct Batch {
    pub size: Option<u64>,
    pub after: Option<Span>,
    pub write: Statement,
    /// The write up to its WHERE.
    pub head: Span,
    pub filter: Option<Span>,
}

/// The rows that an UPDATE or a DELETE replaces.
#[derive(Debug)]
pub struct Target {
    pub table: Name,
    /// The table's alias, or else its name.
    pub called: Name,
    /// The WITH, the WHERE, and a FROM that starts with the table. It selects nothing.
    pub rows: Box<Select>,
}

#[derive(Debug)]
pub enum Assigned {
    Default(Span),
    Value(Expr),
    /// One column of the subquery in `SET (a, b) = (SELECT ...)`, which must have `width` columns.
    Selected {
        query: Arc<Select>,
        place: usize,
        width: usize,
    },
}

impl Assigned {
    pub fn span(&self) -> Span {
        match self {
            Self::Default(span) | Self::Value(Expr { span, .. }) => *span,
            Self::Selected { query, .. } => query.span,
        }
    }
}

#[derive(Debug)]
pub struct Delete {
    pub target: Target,
    pub returning: Vec<Item>,
}

#[derive(Debug)]
pub struct Expr {
    pub form: Form,
    pub span: Span,
}

#[derive(Debug)]
pub enum Form {
    Null,
    Boolean(bool),
    Integer(i128),
    /// A number with a point or an exponent.
    Decimal(Decimal),
    /// Quoted text, which takes its type from what it meets.
    Text(String),
    /// `x'01ff'`
    Bytes(Vec<u8>),
    /// Counted from 1, as written.
    Parameter(usize),
    Column {
        table: Option<Name>,
        name: Name,
        /// Whether `public.` came before the table, which then cannot be an alias.
        in_schema: bool,
    },
    Arithmetic(Operator, Box<[Expr; 2]>),
    /// A `+` or a `-` before a value.
    Signed(Operator, Box<Expr>),
    Compare(Comparison, Box<[Expr; 2]>),
    /// The value, the least and the greatest.
    Between(Box<[Expr; 3]>),
    In(Box<Expr>, Vec<Expr>),
    Like {
        value: Box<Expr>,
        pattern: Box<Expr>,
        escape: Option<Box<Expr>>,
        ignores_case: bool,
    },
    /// `~`, or with `true` the `~*` that ignores case.
    Matches(Box<[Expr; 2]>, bool),
    IsNull(Box<Expr>),
    Not(Box<Expr>),
    And(Vec<Expr>),
    Or(Vec<Expr>),
    IsDistinct(Box<[Expr; 2]>),
    /// `IS TRUE`, `IS FALSE`, or with `None` `IS UNKNOWN`.
    Is(Box<Expr>, Option<bool>),
    Row(Vec<Expr>),
    Case {
        /// What each WHEN is compared with, if those are values.
        subject: Option<Box<Expr>>,
        branches: Vec<(Expr, Expr)>,
        otherwise: Option<Box<Expr>>,
    },
    Cast(Box<Expr>, TypeName),
    Call(Call),
    Subquery(Box<Select>),
    Exists(Box<Select>),
    /// `value = ANY (SELECT ...)` and its like. IN and ALL are spelt with it.
    Any(Box<Expr>, Comparison, Box<Select>),
}

#[derive(Debug)]
pub struct Call {
    pub function: Name,
    /// `None` for `(*)`.
    pub arguments: Option<Vec<Expr>>,
    pub distinct: bool,
    /// `FILTER (WHERE ...)`
    pub filter: Option<Box<Expr>>,
    /// The ORDER BY of an aggregate, which is among its arguments unless it `is_within_group`.
    pub order: Vec<Order>,
    pub is_within_group: bool,
    pub over: Option<Box<Over>>,
}

impl Call {
    pub fn new(function: Name, arguments: Vec<Expr>) -> Call {
        let arguments = Some(arguments);
        Call {
            function,
            arguments,
            distinct: false,
            filter: None,
            order: Vec::new(),
            is_within_group: false,
            over: None,
        }
    }

    /// The arguments, if it has none of the clauses of an aggregate.
    pub fn plain_arguments(&self) -> Option<&[Expr]> {
        let is_plain = !self.distinct && self.filter.is_none() && self.order.is_empty() && self.over.is_none();
        self.arguments.as_deref().filter(|_| is_plain)
    }
}

#[derive(Debug, Default)]
pub struct Over {
    /// The window of the WINDOW clause that it builds on.
    pub base: Option<Name>,
    /// Whether it is just that name, without brackets.
    pub is_bare: bool,
    pub partition: Vec<Expr>,
    pub order: Vec<Order>,
    pub frame: Option<Frame<Expr>>,
}

impl Over {
    pub fn is_empty(&self) -> bool {
        self.base.is_none() && self.partition.is_empty() && self.order.is_empty() && self.frame.is_none()
    }
}

#[derive(Debug)]
pub struct TypeName {
    /// Names of several words are shortened: `character varying` is `varchar`.
    pub name: Name,
    /// Whether the name has neither quotes nor a schema. Only then can it be a keyword, such as BIGINT.
    pub is_bare: bool,
    /// The numbers in brackets: a length, or a precision and a scale.
    pub modifiers: Vec<u32>,
}

#[derive(Debug)]
pub enum Definition {
    Enumeration {
        name: Name,
        labels: Vec<Name>,
    },
    Table(CreateTable),
    Alter(AlterTable),
    Index(CreateIndex),
    /// The query is known by its place in the text.
    View {
        name: Name,
        query: Span,
    },
    MaterializedView {
        name: Name,
        if_not_exists: bool,
        query: Span,
    },
    /// Without a text, it removes the comment.
    Comment {
        relation: Name,
        column: Option<Name>,
        text: Option<String>,
    },
}

#[derive(Debug)]
pub struct AlterTable {
    pub name: Name,
    pub constraints: Vec<Constraint>,
}

#[derive(Debug)]
pub struct CreateTable {
    pub name: Name,
    pub if_not_exists: bool,
    pub columns: Vec<ColumnDefinition>,
    /// Those written beside a column too, with that column filled in.
    pub constraints: Vec<Constraint>,
}

#[derive(Debug)]
pub struct ColumnDefinition {
    pub name: Name,
    pub of_type: TypeName,
}

#[derive(Debug)]
pub struct Constraint {
    pub name: Option<Name>,
    pub rule: Rule,
    pub span: Span,
}

#[derive(Debug)]
pub enum Rule {
    Nullable(Name, bool),
    Default(Name, Expr),
    Identity(Name),
    Type(Name, TypeName),
    NewColumn(ColumnDefinition),
    PrimaryKey {
        columns: Vec<Name>,
        include: Vec<Name>,
    },
    Unique(Vec<Name>),
    Check(Expr),
    ForEach {
        columns: Vec<Name>,
        check: Expr,
    },
    ForeignKey {
        columns: Vec<Name>,
        table: Name,
        references: Option<Vec<Name>>,
        actions: troth_model::ReferentialActions,
    },
    OwnedBy(Name),
    NoUpdate,
    NoUpdateOf(Name),
    NoDelete,
    Erasable {
        column: Name,
        is_salted: bool,
    },
}

#[derive(Debug)]
pub struct CreateIndex {
    pub name: Option<Name>,
    pub if_not_exists: bool,
    pub unique: bool,
    pub table: Name,
    pub key: Vec<Expr>,
    pub include: Vec<Name>,
    pub condition: Option<Expr>,
}

impl Statement {
    pub fn is_query(&self) -> bool {
        matches!(self, Self::Select(_) | Self::Explain(_))
    }
}
