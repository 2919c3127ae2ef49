import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.sql.*;
import java.util.*;

/** MariaDB Connector/J. Arguments: host, port, user, password, database. */
public class WithJDBC {
    public static void main(String[] args) throws SQLException {
        for (String options : List.of("", "useServerPrepStmts=true", "rewriteBatchedStatements=true")) {
            String url = "jdbc:mariadb://" + args[0] + ":" + args[1] + "/" + args[4] + "?allowPublicKeyRetrieval=true&" + options;
            try (Connection db = DriverManager.getConnection(url, args[2], args[3]); Statement s = db.createStatement()) {
                s.execute("CREATE TABLE owners (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(40) NOT NULL UNIQUE)");
                s.execute("CREATE TABLE photos (id BIGINT AUTO_INCREMENT PRIMARY KEY, owner INT, price DECIMAL(10,2), taken DATETIME(6),"
                        + " exposure TIME, live BOOLEAN, image LONGBLOB, CONSTRAINT owned_by FOREIGN KEY (owner) REFERENCES owners (id))");
                s.execute("CREATE PROCEDURE count_owners(pattern TEXT) SELECT COUNT(*) n FROM owners WHERE name LIKE pattern");
                transactions(db);
                values(db);
                procedure(db);
                metadata(db, args[4]);
                s.execute("DROP TABLE photos, owners");
                s.execute("DROP PROCEDURE count_owners");
            }
        }
    }

    static void transactions(Connection db) throws SQLException {
        db.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
        expect(Connection.TRANSACTION_SERIALIZABLE, db.getTransactionIsolation());
        db.setAutoCommit(false);
        PreparedStatement add = db.prepareStatement("INSERT INTO owners (name) VALUES (?)");
        for (int i = 0; i < 300; i++) {
            add.setString(1, "Ünï '" + i);
            add.addBatch();
        }
        expect(300, add.executeBatch().length);
        Savepoint before = db.setSavepoint();
        expect(300, db.createStatement().executeUpdate("DELETE FROM owners"));
        db.rollback(before);
        try {
            add.setString(1, "Ünï '7");
            add.execute();
            throw new AssertionError("a duplicate was accepted");
        } catch (SQLIntegrityConstraintViolationException e) {
            expect(1062, e.getErrorCode());
        }
        db.commit();
        db.setAutoCommit(true);

        PreparedStatement page = db.prepareStatement("SELECT name FROM owners ORDER BY id LIMIT ? OFFSET ?");
        page.setFetchSize(10);
        page.setInt(1, 200);
        page.setInt(2, 7);
        List<String> names = column(page.executeQuery(), "name");
        expect(List.of(200, "Ünï '7"), List.of(names.size(), names.get(0)));
    }

    static void values(Connection db) throws SQLException {
        byte[] image = new byte[1 << 20];
        new Random(1).nextBytes(image);
        List<Object> row = List.of(1, new BigDecimal("12.50"), Timestamp.valueOf("2026-05-17 06:30:15.123456"), Time.valueOf("01:02:03"), true);
        PreparedStatement add = db.prepareStatement("INSERT INTO photos VALUES (NULL, ?, ?, ?, ?, ?, ?)", Statement.RETURN_GENERATED_KEYS);
        for (int i = 0; i < row.size(); i++) {
            add.setObject(i + 1, row.get(i));
        }
        add.setBinaryStream(6, new ByteArrayInputStream(image));
        expect(1, add.executeUpdate());
        expect(List.of("1"), column(add.getGeneratedKeys(), "insert_id"));

        ResultSet got = db.prepareStatement("SELECT * FROM photos", ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_UPDATABLE).executeQuery();
        got.next();
        for (int i = 0; i < row.size(); i++) {
            expect(row.get(i), got.getObject(i + 2));
        }
        expect(true, Arrays.equals(image, got.getBytes("image")));
        ResultSetMetaData about = got.getMetaData();
        expect(List.of(true, "photos", 10, 2), List.of(about.isAutoIncrement(1), about.getTableName(3), about.getPrecision(3), about.getScale(3)));
        got.updateInt("price", 3);
        got.updateRow();
        expect(List.of("3.00"), column(db.createStatement().executeQuery("SELECT price FROM photos"), "price"));
    }

    static void procedure(Connection db) throws SQLException {
        CallableStatement call = db.prepareCall("{call count_owners(?)}");
        call.setString(1, "%'29_");
        expect(List.of("10"), column(call.executeQuery(), "n"));
    }

    static void metadata(Connection db, String database) throws SQLException {
        DatabaseMetaData about = db.getMetaData();
        expect(database, db.getCatalog());
        expect(List.of("owners", "photos"), column(about.getTables(database, null, "%", new String[] {"TABLE"}), "TABLE_NAME"));
        expect(List.of("INT", "VARCHAR"), column(about.getColumns(database, null, "owners", "%"), "TYPE_NAME"));
        expect(List.of("YES", "NO"), column(about.getColumns(database, null, "owners", "%"), "IS_AUTOINCREMENT"));
        expect(List.of("id"), column(about.getPrimaryKeys(database, null, "photos"), "COLUMN_NAME"));
        expect(List.of("owners"), column(about.getImportedKeys(database, null, "photos"), "PKTABLE_NAME"));
        expect(List.of("owned_by"), column(about.getExportedKeys(database, null, "owners"), "FK_NAME"));
        expect(Set.of("id", "name"), Set.copyOf(column(about.getIndexInfo(database, null, "owners", true, false), "COLUMN_NAME")));
    }

    static List<String> column(ResultSet rows, String name) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(name));
        }
        return values;
    }

    static void expect(Object want, Object got) {
        if (!want.equals(got)) {
            throw new AssertionError("want " + want + ", got " + got);
        }
    }
}
