// Sequelize. Arguments: host, port, user, password, database.
const assert = require('node:assert/strict');
const { test, after } = require('node:test');
const { Sequelize, DataTypes, ForeignKeyConstraintError, UniqueConstraintError } = require('sequelize');

const [host, port, username, password, database] = process.argv.slice(2);
const db = new Sequelize({ dialect: 'mysql', host, port, username, password, database, logging: false, dialectOptions: { allowPublicKeyRetrieval: true } });
const schema = db.getQueryInterface();
after(() => db.close());

const Photographer = db.define('photographer', { name: { type: DataTypes.STRING(80), allowNull: false } }, { indexes: [{ unique: true, fields: ['name'] }] });
const columns = {
  state: { type: DataTypes.STRING(20), allowNull: false, defaultValue: "it's new", comment: 'shown' },
  note: DataTypes.STRING,
  views: { type: DataTypes.INTEGER, allowNull: false, defaultValue: 0 },
  visible: { type: DataTypes.BOOLEAN, defaultValue: true },
  price: { type: DataTypes.DECIMAL(8, 2), defaultValue: 9.5 },
  licence: { type: DataTypes.ENUM('RM', 'RF'), defaultValue: 'RF' },
  embargo: { type: DataTypes.DATEONLY, defaultValue: '2020-02-29' },
  takenAt: DataTypes.DATE(3),
  thumbnail: DataTypes.BLOB('medium'),
};
const Photo = db.define('photo', columns, { indexes: [{ name: 'by_state', fields: ['state', 'views'] }] });
Photographer.hasMany(Photo, { onDelete: 'CASCADE' });
Photo.belongsTo(Photographer);

async function described(...names) {
  const all = await schema.describeTable('photos');
  return names.map((name) => [all[name].type, all[name].allowNull, all[name].defaultValue]);
}

test('models are created, and read back', async () => {
  await db.sync();
  assert.deepEqual(await described('state', 'note', 'visible', 'price', 'licence', 'embargo', 'takenAt'), [
    ['VARCHAR(20)', false, "it's new"], ['VARCHAR(255)', true, null], ['TINYINT(1)', true, '1'], ['DECIMAL(8,2)', true, '9.50'],
    ["ENUM('RM','RF')", true, 'RF'], ['DATE', true, '2020-02-29'], ['DATETIME(3)', true, null],
  ]);
  assert.deepEqual((await schema.showIndex('photos')).map((ix) => [ix.name, ix.unique, ix.fields.length]).sort(),
    [['PRIMARY', true, 1], ['by_state', false, 2], ['photographerId', false, 1]]);
  assert.deepEqual((await schema.getForeignKeyReferencesForTable('photos')).map((key) => [key.columnName, key.referencedTableName]),
    [['photographerId', 'photographers']]);

  const ann = await Photographer.create({ name: 'Ann', photos: [{}, { takenAt: new Date(1234) }] }, { include: Photo });
  const photos = await ann.getPhotos({ order: ['takenAt'] }); // not by id: Sequelize inserts the two at once, on two connections
  assert.deepEqual(photos.map((p) => [p.visible, p.views, p.takenAt]), [[true, 0, null], [true, 0, new Date(1234)]]);
  await assert.rejects(Photographer.create({ name: 'Ann' }), UniqueConstraintError);
  await assert.rejects(Photo.create({ photographerId: 999 }), ForeignKeyConstraintError);
});

test('a sync that alters changes nothing of a schema that is right', async () => {
  const before = await schema.describeTable('photos');
  await db.sync({ alter: true });
  assert.deepEqual(await schema.describeTable('photos'), before);
  assert.equal((await schema.getForeignKeyReferencesForTable('photos')).length, 1);
});

test('a renamed column keeps the default that was read back', async () => {
  await schema.renameColumn('photos', 'state', 'stage');
  await schema.renameColumn('photos', 'note', 'remark');
  await schema.changeColumn('photos', 'price', { type: DataTypes.DECIMAL(10, 3), allowNull: false, defaultValue: 1 });
  await schema.removeColumn('photos', 'photographerId');
  assert.deepEqual(await described('stage', 'remark', 'price'), [['VARCHAR(20)', false, "it's new"], ['VARCHAR(255)', true, null], ['DECIMAL(10,3)', false, '1.000']]);
  await schema.dropAllTables();
  assert.deepEqual(await schema.showAllTables(), []);
});
