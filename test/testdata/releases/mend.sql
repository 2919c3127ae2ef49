-- What 5d68489 stored in mend.zip: data that an upgrade cannot put right without its operator.
CREATE DATABASE equal; USE equal;
CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20), UNIQUE (name)); INSERT INTO t VALUES (1, 'Straße'), (2, 'Strasse');
CREATE TABLE p (s VARCHAR(20), PRIMARY KEY (s(3))); INSERT INTO p VALUES (_utf8mb4 x'6165CC817871');
