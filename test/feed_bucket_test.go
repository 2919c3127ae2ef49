package test

import (
	"flag"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

var writeFeed = flag.Bool("write-feed", false, "have TestFeedOfAnOldBucketIsUnchanged write its bucket, which must not exist")

// Never replace this bucket to make the test pass: readers have positions in feeds like it.
func TestFeedOfAnOldBucketIsUnchanged(t *testing.T) {
	t.Parallel()
	need(t, oracleProgram("mysqlbinlog"))
	const sample = "testdata/feed-0.3.0"
	if _, err := os.Stat(sample + ".zip"); err != nil && *writeFeed {
		dir := t.TempDir()
		_, node := serveBucket(t, dir, thisBuild)
		root := clustertest.Connect(t, node.MySQL, "")
		grantFeed(t, root, "shop")
		var values string
		for _, c := range feedColumns {
			values += ", " + c[1][strings.LastIndex(c[1], "|")+1:]
		}
		execute(t, root, "CREATE DATABASE shop; USE shop; CALL varve.set_feed('shop', 'on'); "+feedSchema()+"; INSERT INTO kinds VALUES (1"+values+`);
			UPDATE kinds SET id = 2; DELETE FROM kinds; INSERT INTO parent (name, n) VALUES ('é', 1); CREATE TABLE copied SELECT * FROM parent`)
		must(t, os.WriteFile(sample+".txt", []byte(commitEvents(toolsAt(t, node.MySQL))), 0o644))
		node.Stop()
		zipFolder(t, dir, sample+".zip")
	}
	_, node := serveBucket(t, unzipped(t, sample+".zip"), thisBuild)
	if diff := diffLines(readFile(t, sample+".txt"), commitEvents(toolsAt(t, node.MySQL))); diff != "" {
		t.Error(diff)
	}
}

// commitEvents returns the offset and the checksum of each event that comes of a commit.
func commitEvents(c tools) string {
	first, _, _ := strings.Cut(c.asFollower("mysql", "-Ne", "SHOW BINARY LOGS"), "\t")
	program, login := c.oracle("follower", "p", "mysqlbinlog")
	printed := c.run("", program, append(login[:slices.Index(login, "--default-character-set")], "--read-from-remote-server", first)...)
	return strings.Join(regexp.MustCompile(`end_log_pos \d+ CRC32 \w+ \t(GTID|Query|Table_map|\w+_rows|Xid)`).FindAllString(printed, -1), "\n") + "\n"
}
