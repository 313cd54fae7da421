// The migrations of Sequelize's command, `sync`, and ordinary calls of its ORM. It prints each result.

const { execFileSync } = require("node:child_process");
const { DataTypes, Op, Sequelize, Transaction, col, fn } = require("sequelize");

const { BLOB, BOOLEAN, DATEONLY, DECIMAL, ENUM, INTEGER, STRING, UUID, UUIDV4 } = DataTypes;
const db = new Sequelize(require("./config/config"));
const Grant = db.define("Grant", {
  title: { type: STRING, allowNull: false, unique: true },
  budget: DECIMAL(14, 2),
  isPublic: { type: BOOLEAN, allowNull: false, defaultValue: true },
  status: { type: ENUM("draft", "open"), defaultValue: "draft" },
});
const Payment = db.define(
  "Payment",
  { id: { type: UUID, primaryKey: true, defaultValue: UUIDV4 }, amount: INTEGER, paidOn: DATEONLY, receipt: BLOB },
  { paranoid: true },
);
// No migration makes these two tables, so `sync` does.
const Tag = db.define("Tag", { name: { type: STRING, unique: true }, kind: ENUM("need", "place") });
Grant.belongsToMany(Tag, { through: "GrantTags" });
Grant.hasMany(Payment, { onDelete: "CASCADE" });
Payment.belongsTo(Grant);

/** @type {(name: string, result: unknown) => void} */
const show = (name, result) => console.log(`${name}: ${JSON.stringify(result)}`);

async function migrate() {
  execFileSync("../node_modules/.bin/sequelize", ["db:migrate", "--config", "config/config.js"], { encoding: "utf8" });
  await db.authenticate();
  await db.sync();
  await db.sync();
  const schema = db.getQueryInterface();
  show("tables", (await schema.showAllTables()).sort());
  for (const table of ["Grants", "Payments", "GrantTags"]) {
    const columns = Object.entries(await schema.describeTable(table)).sort();
    show(
      table,
      columns.filter(([name]) => name !== "id"),
    );
    const indexes = (await schema.showIndex(table)).filter((index) => !index.primary);
    show(
      "indexes",
      indexes.map(({ name, unique, fields }) => [name, unique, fields]),
    );
    const keys = await schema.getForeignKeyReferencesForTable(table);
    show("foreign keys", keys.map((key) => [key.constraintName, key.columnName, key.referencedTableName]).sort());
  }
}

async function write() {
  const wells = await Grant.create({ title: "Wells", budget: 100.5 });
  const payment = (n) => ({ GrantId: wells.id, amount: n, paidOn: new Date(2026, 2, n), receipt: Buffer.from([n]) });
  show("bulkCreate", (await Payment.bulkCreate(Array.from({ length: 40 }, (_, n) => payment(n)))).length);
  await wells.update({ status: "open" });
  await wells.increment("budget", { by: 2 });
  show("reload", (await wells.reload()).budget);
  show("upsert", (await Grant.upsert({ title: "Seeds", budget: 41 }, { conflictFields: ["title"] }))[0].budget);
  for (const name of ["water", "water", "food"]) show("findOrCreate", (await Tag.findOrCreate({ where: { name } }))[1]);
  const clash = Grant.findOrCreate({ where: { budget: 999 }, defaults: { title: "Wells" } });
  show("findOrCreate of a duplicate", await clash.catch((error) => [error.name, error.fields]));
  await wells.setTags(await Tag.findAll());
  await wells.removeTag(await Tag.findOne({ where: { name: "food" } }));
  show("update", await Payment.update({ paidOn: "2026-01-01" }, { where: { amount: { [Op.lt]: 3 } } }));
  show("destroy", await Payment.destroy({ where: { amount: [7, 8, 9999] } }));
  await (await Payment.findOne({ where: { amount: 9 } })).destroy({ force: true });
  show("duplicate", await Grant.create({ title: "Wells" }).catch((error) => [error.name, error.fields]));
  show("orphan", await Payment.create({ amount: 1, GrantId: -1 }).catch((error) => [error.name, error.index]));

  await db.transaction(async (transaction) => {
    const tents = await Grant.create({ title: "Tents", Payments: [{ amount: 51 }] }, { include: Payment, transaction });
    show("own writes", await tents.countPayments({ transaction }));
    show("lock", (await Grant.findByPk(wells.id, { lock: true, transaction })).title);
    const twice = db.transaction({ transaction }, (inner) => Grant.create({ title: "Wells" }, { transaction: inner }));
    show("savepoint", await twice.catch((error) => error.name));
  });
  const transaction = await db.transaction({ isolationLevel: Transaction.ISOLATION_LEVELS.SERIALIZABLE });
  await Grant.destroy({ where: {}, transaction });
  await transaction.rollback();
}

async function read() {
  const tags = { model: Tag, attributes: ["name"], through: { attributes: [] } };
  const order = ["title"];
  show("findAll", await Grant.findAll({ attributes: ["title", "budget", "status", "isPublic"], include: tags, order }));
  const large = { model: Payment, where: { amount: { [Op.gt]: 37 } } };
  const { count, rows } = await Grant.findAndCountAll({ include: large, distinct: true, order, limit: 5 });
  show("findAndCountAll", [count, rows.map((grant) => [grant.title, grant.Payments.length])]);
  const attributes = ["title", [fn("sum", col("Payments.amount")), "paid"]];
  show(
    "totals",
    await Grant.findAll({ attributes, include: { model: Payment, attributes: [] }, group: "Grant.id", order }),
  );
  const where = { title: { [Op.iLike]: "%S" }, status: "open", createdAt: { [Op.gt]: new Date(0) } };
  show("aggregates", [await Grant.count({ where }), await Payment.sum("amount"), await Payment.max("paidOn")]);
  const page = { attributes: ["amount", "paidOn", "receipt"], order: [["amount", "DESC"]], limit: 3, offset: 1 };
  show("page", await Payment.findAll(page));
  show("raw", await db.query('SELECT title FROM "Grants" WHERE budget > $1', { bind: [50], type: "SELECT" }));
  await Grant.destroy({ where: { title: "Wells" } });
  show("cascade", await Payment.count({ paranoid: false }));
}

migrate()
  .then(write)
  .then(read)
  .finally(() => db.close());
