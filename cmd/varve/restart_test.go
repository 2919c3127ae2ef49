package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnOutageOfTheCredentialsIssuerIsNoWrongCommandLine(t *testing.T) {
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer issuer.Close()
	token := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(token, []byte("dummy"), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_EC2_METADATA_DISABLED": "true", "AWS_MAX_ATTEMPTS": "1",
		"AWS_ROLE_ARN": "arn:aws:iam::000000000000:role/varve", "AWS_WEB_IDENTITY_TOKEN_FILE": token, "AWS_ENDPOINT_URL": issuer.URL,
	} {
		t.Setenv(name, value)
	}
	if status, _, stderr := varve(t, "serve", "--store", "s3://bucket/varve"); status != exitUnavailable {
		t.Errorf("status %d: %s", status, stderr)
	}
}

func TestEtcdsTLSSettingsAreObeyedOrRefused(t *testing.T) {
	t.Setenv(clusterSecretVariable, "x")
	for flags, refused := range map[string]bool{
		"--etcd http://127.0.0.1:1 --etcd-ca ca.pem":                      true,
		"--etcd HTTP://127.0.0.1:1 --etcd-cert cert.pem --etcd-key k.pem": true,
		"--etcd http://127.0.0.1:1,https://127.0.0.1:2":                   true,
		"--etcd 127.0.0.1:1,https://127.0.0.1:2":                          true,
		"--etcd https://127.0.0.1:1,https://127.0.0.1:2":                  false,
		"--etcd 127.0.0.1:1,https://127.0.0.1:2 --etcd-ca ca.pem":         false,
		"--etcd 127.0.0.1:1,http://127.0.0.1:2":                           false,
	} {
		_, _, stderr := varve(t, strings.Fields("serve --store bucket --allow-weak-secret "+flags)...)
		if strings.Contains(stderr, "https:// for every") != refused {
			t.Errorf("%s: %s", flags, stderr)
		}
	}
}
