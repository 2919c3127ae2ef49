// Package conformance tests Varve against what it is deployed on, as far as one machine can. The stores are versitygw
// and MinIO for S3, fake-gcs-server and Azurite. None is a real cloud. Of Kubernetes it has only the types.
// The tests have the tag conformance, and find their programs in bin, where "make conformance" installs them.
package conformance
