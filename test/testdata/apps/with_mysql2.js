// Node's mysql2. Arguments: host, port, user, password, database.
const assert = require('node:assert/strict');
const { Readable } = require('node:stream');
const { test } = require('node:test');
const mysql = require('mysql2/promise');

const [host, port, user, password, database] = process.argv.slice(2);
const login = { host, port, user, password, database, timezone: 'Z', allowPublicKeyRetrieval: true };

async function connect(t, options) {
  const db = await mysql.createConnection({ ...login, ...options });
  t.after(() => db.end());
  return db;
}

test('values come back with their types, in both protocols', async (t) => {
  const db = await connect(t);
  await db.query(`CREATE TABLE kinds (id INT AUTO_INCREMENT PRIMARY KEY, price DECIMAL(10,2), ratio DOUBLE, public BOOL,
    title VARCHAR(40), image LONGBLOB, taken DATETIME(3), exposure TIME, camera JSON, state ENUM('draft', 'live'), none INT)`);
  const row = {
    price: '12.50', ratio: 0.25, public: 1, title: "Ünï 🌿 'q' \\", image: Buffer.alloc(1 << 20, '\0\'fern'),
    taken: new Date('2026-05-17T06:30:15.123Z'), exposure: '01:02:03', camera: { iso: [100, 200] }, state: 'live', none: null,
  };
  const values = Object.values({ ...row, camera: JSON.stringify(row.camera) });
  for (const how of ['query', 'execute']) {
    const [{ insertId }] = await db[how](`INSERT INTO kinds VALUES (NULL${', ?'.repeat(values.length)})`, values);
    const [rows] = await db[how]('SELECT * FROM kinds WHERE id = ?', [insertId]);
    assert.deepEqual(rows, [{ id: insertId, ...row }]);
  }
});

test('a pool sells from one row without losing a sale', async (t) => {
  const pool = mysql.createPool({ ...login, connectionLimit: 8 });
  t.after(() => pool.end());
  await pool.query('CREATE TABLE stock (id INT PRIMARY KEY, sold INT)');
  await pool.query('INSERT INTO stock VALUES ?', [[[1, 0], [2, 0]]]);
  await Promise.all(Array.from({ length: 40 }, async () => {
    const db = await pool.getConnection();
    await db.beginTransaction();
    const [[{ sold }]] = await db.execute('SELECT sold FROM stock WHERE id = ? FOR UPDATE', [1]);
    await db.execute('UPDATE stock SET sold = ? WHERE id = ?', [sold + 1, 1]);
    await db.commit();
    db.release();
  }));
  assert.deepEqual((await pool.query('SELECT sold FROM stock ORDER BY id'))[0], [{ sold: 40 }, { sold: 0 }]);
  const [{ affectedRows, changedRows }] = await pool.query('UPDATE stock SET sold = 0');
  assert.deepEqual([affectedRows, changedRows], [2, 1]);
  await assert.rejects(pool.execute('INSERT INTO stock VALUES (?, 0)', [1]), { code: 'ER_DUP_ENTRY', sqlState: '23000' });
});

test('LOAD DATA LOCAL, several statements, and a stream of rows', async (t) => {
  const db = await connect(t, { multipleStatements: true });
  const lines = Array.from({ length: 3000 }, (_, i) => Buffer.from(`${i}\tfern ${i}\n`));
  await db.query('CREATE TABLE loaded (id INT PRIMARY KEY, title TEXT)');
  await db.query({ sql: "LOAD DATA LOCAL INFILE 'ferns' INTO TABLE loaded", infileStreamFactory: () => Readable.from(lines) });
  assert.deepEqual((await db.query('SELECT COUNT(*) n FROM loaded; SELECT 2 n'))[0], [[{ n: 3000 }], [{ n: 2 }]]);
  let next = 0;
  for await (const { title } of db.connection.query('SELECT title FROM loaded ORDER BY id').stream()) {
    assert.equal(title, `fern ${next++}`);
  }
  assert.equal(next, 3000);
});

test('changeUser starts a new session', async (t) => {
  const db = await connect(t);
  await db.query('CREATE TABLE drafts (id INT PRIMARY KEY)');
  await db.query('SET @old = 1');
  await db.beginTransaction();
  await db.query('INSERT INTO drafts VALUES (1)');
  await db.changeUser({ user, password, database });
  assert.deepEqual((await db.query('SELECT @old old, COUNT(*) n FROM drafts'))[0], [{ old: null, n: 0 }]);
  await assert.rejects((await mysql.createConnection(login)).changeUser({ user, password: 'wrong' }), { code: 'ER_ACCESS_DENIED_ERROR' });
});
