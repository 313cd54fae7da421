/** @type {import("sequelize-cli").Migration} */
module.exports = {
  async up(schema, { BOOLEAN, ENUM, INTEGER, STRING }) {
    await schema.renameTable("Funds", "Grants");
    await schema.addColumn("Grants", "isPublic", { type: BOOLEAN, allowNull: false, defaultValue: true });
    await schema.addColumn("Grants", "status", { type: ENUM("draft", "open"), defaultValue: "draft" });
    await schema.renameColumn("Grants", "name", "title");
    await schema.changeColumn("Grants", "title", { type: STRING, allowNull: false, unique: true });
    await schema.sequelize.transaction(async (transaction) => {
      const references = { model: "Grants", key: "id" };
      const column = { type: INTEGER, references, onUpdate: "CASCADE", onDelete: "CASCADE" };
      await schema.addColumn("Payments", "GrantId", column, { transaction });
      await schema.addIndex("Payments", ["GrantId", "paidOn"], { transaction });
    });
    await schema.addIndex("Grants", ["code"]);
    await schema.addConstraint("Grants", { type: "check", fields: ["code"], where: { code: [1, 2] } });
  },
};
