-- What the bucket of every release has been through. Add to the end only, and only what each of those releases accepts.
CREATE DATABASE garden; CREATE DATABASE Mixed_Case; CREATE DATABASE doomed; USE garden;
SET time_zone = '+00:00', cte_max_recursion_depth = 1000;

CREATE TABLE kinds (id INT PRIMARY KEY, name VARCHAR(30) NOT NULL, UNIQUE (name));
CREATE TABLE plants (
	id INT AUTO_INCREMENT PRIMARY KEY, kind INT, name VARCHAR(60) DEFAULT (CONCAT('no', 'name')), price DECIMAL(8, 2) CHECK (price >= 0),
	sown DATE, seen TIMESTAMP(6) NULL, facts JSON, size ENUM('s', 'l') DEFAULT 's',
	doubled DECIMAL(9, 2) AS (price * 2) STORED, shout VARCHAR(60) AS (UPPER(name)) VIRTUAL,
	colour VARCHAR(20) AS (facts->>'$.colour') STORED, seen_on DATE AS (DATE(seen)) STORED,
	KEY (shout), KEY (colour, doubled), UNIQUE KEY start (name(12)), FOREIGN KEY (kind) REFERENCES kinds (id) ON DELETE CASCADE);
CREATE INDEX by_year ON plants ((YEAR(sown)));
CREATE TABLE labels (id INT PRIMARY KEY, day DATE, n INT, text VARCHAR(30) AS (day) STORED, third DOUBLE AS (n / 3) VIRTUAL, UNIQUE (text), KEY (third));
CREATE TABLE words (word VARCHAR(30), padded CHAR(10) COLLATE utf8mb4_general_ci, old VARCHAR(10) CHARACTER SET latin1, PRIMARY KEY (word(5)), KEY (padded), KEY (old));
CREATE TABLE types (
	t TINYINT, u BIGINT UNSIGNED, n DECIMAL(30, 10), f FLOAT, d DOUBLE, b BIT(10), y YEAR, clock TIME(6), at DATETIME(3),
	s SET('p', 'q', 'r'), raw VARBINARY(8), fixed BINARY(3));
CREATE TABLE scans (id INT PRIMARY KEY, notes MEDIUMTEXT, image LONGBLOB, gone INT DEFAULT 1);
CREATE TABLE audit (id INT AUTO_INCREMENT PRIMARY KEY, what VARCHAR(60));
CREATE TABLE secrets (id INT PRIMARY KEY);
CREATE TABLE Mixed_Case.Things (Id INT PRIMARY KEY);
CREATE TABLE doomed.t (id INT PRIMARY KEY);

CREATE VIEW dear AS SELECT id, name, doubled FROM garden.plants WHERE price > 70;
CREATE VIEW dearest AS SELECT MAX(doubled) AS most FROM dear;
CREATE TRIGGER noted AFTER INSERT ON kinds FOR EACH ROW INSERT INTO garden.audit (what) VALUES (CONCAT('kind ', NEW.name));
CREATE TRIGGER trimmed BEFORE UPDATE ON plants FOR EACH ROW SET NEW.name = TRIM(NEW.name);
CREATE PROCEDURE sow(IN k INT, IN called VARCHAR(60), OUT total INT)
BEGIN
	DECLARE cost DECIMAL(8, 2) DEFAULT 2.5;
	IF k > 1 THEN SET cost = cost * k; END IF;
	INSERT INTO plants (kind, name, price, sown, facts) VALUES (k, called, cost, '2030-01-02', '{"colour": "blue"}');
	SELECT COUNT(*) INTO total FROM garden.plants;
END;

INSERT INTO kinds VALUES (1, 'Fougère'), (2, 'Straße'), (3, 'moss');
INSERT INTO plants (kind, name, price, sown, seen, facts, size)
	WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300)
	SELECT 1 + i % 3, CONCAT('Œillet ', i), i / 4, DATE_ADD('2020-01-01', INTERVAL i * 5 DAY), '2026-05-17 23:30:15.5',
		CONCAT('{"colour": "', IF(i % 2 = 0, 'red', 'green'), '", "n": ', i, '}'), IF(i % 5 = 0, 'l', 's') FROM n;
INSERT INTO labels (id, day, n) VALUES (1, '2020-02-29', 1), (2, '2021-03-04', 6), (3, NULL, NULL);
INSERT INTO words VALUES ('Straße', 'a ', 'é'), ('Œuf', 'É', 'z'), ('😀 smile', '', NULL);
INSERT INTO types VALUES (-128, 18446744073709551615, -12345678901234567890.0123456789, 1.5, -2.25, b'1000000001', 2155, '-838:59:59', '9999-12-31 23:59:59.999', 'p,r', x'00ff', 'abc'),
	(NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO scans VALUES (1, REPEAT('Fougère ', 20000), REPEAT(x'00ff10', 700000), 7), (2, 'short', '', 8);
INSERT INTO secrets VALUES (1); INSERT INTO Mixed_Case.Things VALUES (1); INSERT INTO doomed.t VALUES (1);

CREATE ROLE readers; GRANT SELECT ON garden.plants TO readers; GRANT SELECT ON garden.dear TO readers;
CREATE USER visitor IDENTIFIED BY 'one'; GRANT readers TO visitor;
CREATE USER gardener@'127.0.0.1' IDENTIFIED WITH mysql_native_password BY 'two'; GRANT ALL ON garden.* TO gardener@'127.0.0.1';
CREATE USER clerk IDENTIFIED BY 'three'; GRANT INSERT ON garden.kinds TO clerk; GRANT SELECT ON Mixed_Case.* TO clerk;
CREATE USER warden IDENTIFIED BY 'four'; GRANT SELECT ON *.* TO warden WITH GRANT OPTION;
CREATE USER former IDENTIFIED BY 'five'; GRANT ALL ON garden.* TO former; REVOKE ALL ON garden.* FROM former;
-- moment
UPDATE plants SET price = price + 1, name = CONCAT(' ', name) WHERE id % 10 = 0;
DELETE FROM plants WHERE id BETWEEN 100 AND 120;
ALTER TABLE scans DROP COLUMN gone; ALTER TABLE scans ADD pages INT DEFAULT 5;
UPDATE scans SET notes = REPEAT('moss ', 30000) WHERE id = 2;
CALL varve.branch('garden', 'cutting'); DELETE FROM cutting.kinds WHERE id = 3; INSERT INTO cutting.words VALUES ('branch', 'b', 'b');
CREATE DATABASE before_rename; CREATE TABLE before_rename.t (id INT PRIMARY KEY); INSERT INTO before_rename.t VALUES (1);
CALL varve.rename_database('before_rename', 'renamed');
DROP DATABASE doomed;
-- moment
INSERT INTO kinds VALUES (4, 'ivy'); CALL sow(4, 'Hedera', @total); DELETE FROM words WHERE old = 'z';
