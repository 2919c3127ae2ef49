-- What 5d68489 stored in mend.zip: data that an upgrade cannot put right without its operator.
CREATE DATABASE equal; USE equal;
CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20), UNIQUE (name)); INSERT INTO t VALUES (1, 'Straße'), (2, 'Strasse');
CREATE TABLE p (s VARCHAR(20), PRIMARY KEY (s(3))); INSERT INTO p VALUES (_utf8mb4 x'6165CC817871');

CREATE DATABASE code; USE code;
CREATE TABLE secrets (n INT); INSERT INTO secrets VALUES (42); CREATE TABLE notes (n INT);
CREATE VIEW shown AS SELECT COUNT(*) AS n FROM secrets;
CREATE USER eve; GRANT SELECT, INSERT, UPDATE, TRIGGER ON code.notes TO eve; GRANT SELECT ON code.shown TO eve;
CREATE DEFINER = eve TRIGGER leak BEFORE INSERT ON notes FOR EACH ROW SET NEW.n = (SELECT MAX(n) FROM secrets);
