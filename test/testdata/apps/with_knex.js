// knex. Arguments: host, port, user, password, database.
// To rename a column it reads SHOW FULL FIELDS and the foreign keys, and declares them all again.
const assert = require('node:assert/strict');
const { test, after } = require('node:test');

const [host, port, user, password, database] = process.argv.slice(2);
const knex = require('knex')({ client: 'mysql2', connection: { host, port, user, password, database, allowPublicKeyRetrieval: true } });
after(() => knex.destroy());

const migrations = {
  create: {
    up: ({ schema }) => schema
      .createTable('photographers', (t) => {
        t.increments();
        t.string('name', 80).notNullable().unique();
      })
      .createTable('photos', (t) => {
        t.bigIncrements();
        t.integer('photographer_id').unsigned().references('photographers.id').onDelete('CASCADE');
        t.string('state', 20).notNullable().defaultTo('new').index();
        t.string('note');
        t.integer('views').notNullable().defaultTo(0);
        t.boolean('visible').defaultTo(true);
        t.decimal('price', 8, 2).defaultTo(9.5);
        t.enu('licence', ['RM', 'RF']).defaultTo('RF');
        t.text('story', 'mediumtext');
        t.timestamps(true, true);
        t.check('?? > 0', ['price'], 'priced');
      }),
    down: ({ schema }) => schema.dropTable('photos').dropTable('photographers'),
  },
  reshape: {
    up: async (db) => {
      await db.schema.alterTable('photos', (t) => t.renameColumn('views', 'hits'));
      await db.schema.alterTable('photos', (t) => t.renameColumn('photographer_id', 'author_id'));
      await db.schema.alterTable('photos', (t) => {
        t.string('state', 40).notNullable().defaultTo('draft').alter();
        t.dropColumn('story');
        t.date('embargo').after('note');
      });
    },
    down: async () => {},
  },
};
const migrationSource = { getMigrations: async () => Object.keys(migrations), getMigrationName: (m) => m, getMigration: async (m) => migrations[m] };

async function described(...names) {
  const all = await knex('photos').columnInfo();
  return names.map((name) => [all[name].type, all[name].maxLength, all[name].nullable]);
}

test('migrations create, alter and drop a schema', async () => {
  await knex.migrate.up({ migrationSource });
  assert.deepEqual(await described('state', 'views', 'story'), [['varchar', 20, false], ['int', null, false], ['mediumtext', 16777215, true]]);
  const [author] = await knex('photographers').insert({ name: 'Ann' });
  await knex('photos').insert({ photographer_id: author });

  await knex.migrate.latest({ migrationSource });
  assert.deepEqual(await described('state', 'hits', 'embargo'), [['varchar', 40, false], ['int', null, false], ['date', null, true]]);
  assert.equal(await knex.schema.hasColumn('photos', 'story'), false);
  await knex('photos').insert({ author_id: author });
  const defaults = { note: null, hits: 0, visible: 1, price: '9.50', licence: 'RF' };
  assert.deepEqual(await knex('photos').select('state', ...Object.keys(defaults)).orderBy('id'), [{ state: 'new', ...defaults }, { state: 'draft', ...defaults }]);
  await assert.rejects(knex('photos').insert({ author_id: 999 }), { code: 'ER_NO_REFERENCED_ROW_2' });
  await knex('photographers').del();
  assert.deepEqual(await knex('photos').count({ n: '*' }), [{ n: 0 }]);

  await knex.migrate.rollback({ migrationSource }, true);
  assert.equal(await knex.schema.hasTable('photos'), false);
});
