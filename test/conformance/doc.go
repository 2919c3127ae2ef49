// Package conformance tests Varve against stores that this project did not write: versitygw and MinIO for S3,
// fake-gcs-server and Azurite. None is a real cloud. The tests have the tag conformance, and find the
// stores in bin, where "make conformance" installs them.
package conformance
