/** @type {import("sequelize-cli").Migration} */
module.exports = {
  async up(schema) {
    await schema.removeConstraint("Grants", "Grants_code_ck");
    await schema.removeIndex("Grants", ["code"]);
    await schema.removeColumn("Grants", "code");
    await schema.dropTable("Drafts");
    await schema.dropEnum("enum_Drafts_kind");
  },
};
