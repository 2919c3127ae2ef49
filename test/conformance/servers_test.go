//go:build conformance

package conformance

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/stores"
)

// servers start a store with an empty bucket, point the environment at it, and return its URL with a %s for the prefix.
var servers = map[string]func(*testing.T) (urlFormat string){
	"versitygw": startVersitygw, "minio": startMinIO, "gcs": startFakeGCS, "azure": startAzurite,
}

const accessKey, secretKey = "access", "only-for-a-test"

// With these variables, no library looks for credentials on the machine or on its network.
func TestMain(m *testing.M) {
	os.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	os.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	os.Setenv("AWS_REGION", "us-east-1")
	os.Exit(m.Run())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func installed(t *testing.T, program string) string {
	path, err := filepath.Abs("../../bin/" + program)
	must(t, err)
	return path
}

func open(t *testing.T, url string) objstore.Bucket {
	b, err := stores.Open(t.Context(), url)
	must(t, err)
	return b
}

func freePort(t *testing.T) string {
	_, port, _ := net.SplitHostPort(clustertest.FreeAddress(t))
	return port
}

func await(t *testing.T, works func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	for err := works(ctx); err != nil; err = works(ctx) {
		time.Sleep(50 * time.Millisecond)
		if ctx.Err() != nil {
			t.Fatal(err)
		}
	}
}

// serve runs a program until the test ends, and returns its URL once it listens on the port.
func serve(t *testing.T, port, program string, args ...string) (url string) {
	var log bytes.Buffer
	server := exec.CommandContext(t.Context(), installed(t, program), args...)
	server.Dir, server.Stdout, server.Stderr = t.TempDir(), &log, &log
	must(t, server.Start())
	t.Cleanup(func() {
		server.Wait()
		if t.Failed() {
			t.Logf("the log of %s ends:\n%s", program, log.Bytes()[max(0, log.Len()-4000):])
		}
	})
	await(t, func(context.Context) error {
		conn, err := net.Dial("tcp", "127.0.0.1:"+port)
		if err == nil {
			conn.Close()
		}
		return err
	})
	return "http://127.0.0.1:" + port
}

func dirWithBucket(t *testing.T) string {
	dir := t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, "bucket"), 0o755))
	return dir
}

func startVersitygw(t *testing.T) string {
	port := freePort(t)
	return "s3://bucket/%s?endpoint=" + serve(t, port, "versitygw",
		"--port", "127.0.0.1:"+port, "--access", accessKey, "--secret", secretKey, "--keep-alive", "--quiet", "posix", dirWithBucket(t))
}

func startMinIO(t *testing.T) string {
	t.Setenv("MINIO_ROOT_USER", accessKey)
	t.Setenv("MINIO_ROOT_PASSWORD", secretKey)
	t.Setenv("MINIO_UPDATE", "off")
	t.Setenv("MINIO_BROWSER", "off")
	port := freePort(t)
	format := "s3://bucket/%s?endpoint=" + serve(t, port, "minio/bin/minio", "server", "--quiet", "--address", "127.0.0.1:"+port, "--certs-dir", ".", dirWithBucket(t))
	b := open(t, fmt.Sprintf(format, "ready"))
	await(t, func(ctx context.Context) error { return b.Create(ctx, objstore.ProbeName(), nil) }) // it listens before it serves
	return format
}

func startFakeGCS(t *testing.T) string {
	port := freePort(t)
	t.Setenv("STORAGE_EMULATOR_HOST", serve(t, port, "fake-gcs-server",
		"-scheme=http", "-host=127.0.0.1", "-port="+port, "-backend=memory", "-log-level=error", "-data="+dirWithBucket(t)))
	return "gs://bucket/%s"
}

func startAzurite(t *testing.T) string {
	port, key := freePort(t), base64.StdEncoding.EncodeToString([]byte(secretKey))
	t.Setenv("AZURITE_ACCOUNTS", "account:"+key)
	endpoint := serve(t, port, "azurite/node_modules/.bin/azurite-blob",
		"--blobHost", "127.0.0.1", "--blobPort", port, "--disableTelemetry", "--inMemoryPersistence", "--silent", "--skipApiVersionCheck",
		"--blobKeepAliveTimeout", "60") // by default it closes idle connections before the driver does
	connection := "AccountName=account;AccountKey=" + key + ";BlobEndpoint=" + endpoint + "/account"
	t.Setenv("AZURE_STORAGE_CONNECTION_STRING", connection)
	client, err := container.NewClientFromConnectionString(connection, "bucket", nil)
	must(t, err)
	_, err = client.Create(t.Context(), nil)
	must(t, err)
	return "azblob://bucket/%s"
}
