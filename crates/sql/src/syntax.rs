//! What the text says, before any name is looked up. Whatever an error may point at carries its span.

use troth_model::{Change, Comparison, Decimal, Operator};

use crate::error::Span;

/// Folded to lower case unless it was quoted.
#[derive(Clone, Debug)]
pub struct Name {
    pub text: String,
    pub span: Span,
}

#[derive(Debug)]
pub enum Statement {
    Select(Select),
    Explain(Select),
    Insert(Insert),
    Update(Update),
    Delete(Delete),
    Assert(Expr),
    Grant { key: Expr, name: Expr, proof: Expr },
    Revoke { key: Expr },
    Replace { old: Expr, new: Expr, consents: Vec<Expr> },
    Govern(Governance),
    Begin { is_read_only: bool },
    Commit,
    Rollback,
}

#[derive(Debug)]
pub enum Governance {
    Propose { title: Expr, others: Vec<Change>, schema: SchemaStatements, span: Span },
    Approve { proposal: Expr, relayed: Vec<Expr> },
    Enact { proposal: Expr },
}

/// What a proposal says about the schema.
#[derive(Debug, Default)]
pub struct SchemaStatements {
    pub definitions: Vec<Definition>,
    pub added_columns: Vec<AddColumn>,
    pub dropped_indexes: Vec<DropIndex>,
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

#[derive(Debug)]
pub struct Select {
    pub distinct: bool,
    pub items: Vec<Item>,
    pub from: Source,
    pub joins: Vec<Join>,
    pub filter: Option<Expr>,
    pub group_by: Vec<Expr>,
    pub having: Option<Expr>,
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

#[derive(Debug)]
pub struct Source {
    pub table: Name,
    pub alias: Option<Name>,
    pub time: Option<SystemTime>,
}

#[derive(Debug)]
pub enum SystemTime {
    AsOfHeight(Expr),
    AsOfTime(Expr),
    All,
}

#[derive(Debug)]
pub struct Join {
    pub left: bool,
    pub source: Source,
    /// `None` after a comma, when WHERE says how the tables meet.
    pub on: Option<Expr>,
}

#[derive(Debug)]
pub struct Order {
    pub by: Expr,
    pub descending: bool,
    pub nulls_first: Option<bool>,
}

#[derive(Debug)]
pub struct Insert {
    pub table: Name,
    pub columns: Option<Vec<Name>>,
    pub rows: Vec<(Vec<Assigned>, Span)>,
}

#[derive(Debug)]
pub struct Update {
    pub table: Name,
    pub set: Vec<(Name, Assigned)>,
    pub filter: Option<Expr>,
}

#[derive(Debug)]
pub enum Assigned {
    Default(Span),
    Value(Expr),
}

#[derive(Debug)]
pub struct Delete {
    pub table: Name,
    pub filter: Option<Expr>,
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
    },
    /// `~`, or with `true` the `~*` that ignores case.
    Matches(Box<[Expr; 2]>, bool),
    IsNull(Box<Expr>),
    Not(Box<Expr>),
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Case {
        branches: Vec<(Expr, Expr)>,
        otherwise: Option<Box<Expr>>,
    },
    Cast(Box<Expr>, TypeName),
    Call(Call),
    Subquery(Box<Select>),
    Exists(Box<Select>),
}

#[derive(Debug)]
pub struct Call {
    pub function: Name,
    /// `None` for `(*)`.
    pub arguments: Option<Vec<Expr>>,
    pub distinct: bool,
    /// `FILTER (WHERE ...)`
    pub filter: Option<Box<Expr>>,
    /// Followed by `OVER ()`.
    pub over_all: bool,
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
    PrimaryKey { columns: Vec<Name>, include: Vec<Name> },
    Unique(Vec<Name>),
    Check(Expr),
    ForEach { columns: Vec<Name>, check: Expr },
    ForeignKey { columns: Vec<Name>, table: Name, references: Option<Vec<Name>> },
    OwnedBy(Name),
    NoUpdate,
    NoDelete,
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
