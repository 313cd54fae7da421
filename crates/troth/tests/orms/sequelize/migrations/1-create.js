/** @type {import("sequelize-cli").Migration} */
module.exports = {
  async up(schema, { BIGINT, BLOB, DATE, DATEONLY, DECIMAL, ENUM, INTEGER, STRING, TEXT, UUID }) {
    const id = { type: INTEGER, primaryKey: true, autoIncrement: true, allowNull: false };
    const times = { createdAt: { type: DATE, allowNull: false }, updatedAt: { type: DATE, allowNull: false } };
    await schema.createTable("Funds", { id, name: STRING(50), code: BIGINT, budget: DECIMAL(14, 2), ...times });
    await schema.createTable("Payments", {
      id: { type: UUID, primaryKey: true },
      amount: { type: INTEGER, allowNull: false },
      paidOn: DATEONLY,
      receipt: BLOB,
      deletedAt: DATE,
      ...times,
    });
    await schema.createTable("Drafts", { id, text: TEXT, kind: ENUM("note", "letter") });
    await schema.bulkInsert("Funds", [{ name: "Seeds", budget: 40, createdAt: new Date(), updatedAt: new Date() }]);
  },
};
