package backup

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

const (
	bucketName = "backups"
	accessKey  = "test-access-key"
	secretKey  = "test-secret-key"
)

// startS3 starts SeaweedFS on loopback, and returns a shell whose S3 requests can go nowhere else.
func startS3(t *testing.T, sh testshell.Shell) (testshell.Shell, *s3.Client) {
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`, accessKey, secretKey)
	require.NoError(t, os.WriteFile(filepath.Join(sh.Directory, "identities.json"), []byte(identities), 0o600))
	// No other process takes a port of this test's own loopback address, unless it listens on all addresses.
	address := fmt.Sprintf("127.83.%d.%d", os.Getpid()>>8&0xff, os.Getpid()&0xff)
	server := sh.NewCommand(fmt.Sprintf(`mkdir seaweedfs; exec weed server -dir=seaweedfs -ip=%[1]s -ip.bind=%[1]s -master.telemetry=false -master.volumeSizeLimitMB=256 -volume.max=20 \
		-volume.minFreeSpace=1MiB -s3 -s3.config=identities.json -s3.port.iceberg=0 -s3.localSocket=s3.socket -filer.localSocket=filer.socket >seaweedfs.log 2>&1`, address))
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
	endpoint := "http://" + net.JoinHostPort(address, "8333")
	client := s3.New(s3.Options{BaseEndpoint: &endpoint, Region: "us-east-1", UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, "")})
	testcluster.WaitUntil(t, func() error {
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucketName)})
		return err
	})
	for name, value := range map[string]string{"AWS_ENDPOINT_URL": endpoint, "AWS_ENDPOINT_URL_S3": endpoint, "AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey,
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "NO_PROXY": "*"} {
		sh = sh.WithVariable(name, value)
	}
	return sh, client
}

func TestS3(t *testing.T) {
	testenv.RequirePrograms(t, "weed")
	cluster, sh := startCluster(t, smallCluster)
	sh, client := startS3(t, sh)
	sh = sh.WithVariable("D", "s3://"+bucketName+"/studio/nightly/ --key-file "+sh.Directory+"/key")
	sh.AssertFailure(`pumalo backup list $D`, 5, "is not a backup destination")
	sh.MustRun(buildShow + `; head -c 20M /dev/urandom >deleted; pumalo backup create $D; rm deleted; pumalo snapshot create first; echo edited >small`)
	require.Less(t, createBackup(sh, "").AddedBytes, 30_000)
	sh.AssertFailure(`AWS_SECRET_ACCESS_KEY=wrong pumalo backup list $D`, 1, "403")
	sh.MustRun(`pumalo backup list s3://` + bucketName + `/studio/nightly --key-file key; pumalo backup prune $D --keep-last 1; pumalo backup verify $D`)
	expected := describe(sh, `$A`)
	_, sh = replaceCluster(t, cluster, sh)
	sh.MustRun(`pumalo backup restore $D /`)
	require.Equal(t, expected, describe(sh, `$A`))

	objects, err := client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: aws.String(bucketName), Prefix: aws.String("studio/nightly/packs/")})
	require.NoError(t, err)
	var totalBytes int64
	largest := objects.Contents[0]
	for _, object := range objects.Contents {
		if totalBytes += *object.Size; *object.Size > *largest.Size {
			largest = object
		}
	}
	require.Less(t, totalBytes, int64(4<<20))
	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(bucketName), Key: largest.Key})
	require.NoError(t, err)
	sh.AssertFailure(`pumalo backup verify $D`, 1, `"/shows/a/cache/large"`)
}
