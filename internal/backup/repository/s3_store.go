package repository

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	s3Scheme = "s3://"
	// defaultRegion is what servers other than Amazon's accept.
	defaultRegion = "us-east-1"
)

// s3Store is an objectStore in a bucket.
type s3Store struct {
	client *s3.Client
	bucket string
	// prefix is empty or ends with a slash.
	prefix string
}

func openS3(ctx context.Context, name string) (*destination, error) {
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(name, s3Scheme), "/")
	if bucket == "" {
		return nil, errkind.Invalid.Errorf("the destination %q has no bucket, expected s3://BUCKET/PREFIX", name)
	}
	prefix = strings.TrimSuffix(path.Clean("/"+prefix), "/")
	d := &destination{Name: s3Scheme + bucket + prefix}
	// Segments are authenticated, and not every server implements the SDK's own checksums.
	settings, err := config.LoadDefaultConfig(ctx, config.WithDefaultRegion(defaultRegion),
		config.WithResponseChecksumValidation(aws.ResponseChecksumValidationWhenRequired))
	if err == nil {
		client := s3.NewFromConfig(settings, func(options *s3.Options) { options.UsePathStyle = options.BaseEndpoint != nil })
		d.store = &s3Store{client, bucket, (prefix + "/")[1:]}
	}
	return d, d.describeError("open", "", err)
}

func getS3ErrorCode(err error) string {
	if apiErr, isAPIError := errors.AsType[smithy.APIError](err); isAPIError {
		return apiErr.ErrorCode()
	}
	return ""
}

// convertS3Error returns the error of objectStore that err, which may be nil, stands for.
func convertS3Error(err error) error {
	switch getS3ErrorCode(err) {
	case "NoSuchBucket", "NoSuchKey", "NotFound":
		return errObjectNotFound
	case "PreconditionFailed", "ConditionalRequestConflict": // The second is a race between two conditional writes.
		return errObjectExists
	}
	return err
}

func (s *s3Store) put(ctx context.Context, key string, data []byte, mustBeNew bool) error {
	input := &s3.PutObjectInput{Bucket: &s.bucket, Key: new(s.prefix + key), Body: bytes.NewReader(data), ContentType: new("application/octet-stream")}
	if mustBeNew {
		input.IfNoneMatch = new("*")
	}
	_, err := s.client.PutObject(ctx, input)
	return convertS3Error(err)
}

func (s *s3Store) syncDirectory(string) error { return nil }

func (s *s3Store) openRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, int64, error) {
	input := &s3.GetObjectInput{Bucket: &s.bucket, Key: new(s.prefix + key)}
	if length >= 0 { // HTTP has no empty range.
		input.Range = new(fmt.Sprintf("bytes=%d-%d", offset, offset+max(length, 1)-1))
	} else if offset > 0 {
		input.Range = new(fmt.Sprintf("bytes=%d-", offset))
	}
	output, err := s.client.GetObject(ctx, input)
	switch {
	case getS3ErrorCode(err) == "InvalidRange": // The object ends before offset.
		return http.NoBody, 0, nil
	case err != nil:
		return nil, 0, convertS3Error(err)
	case output.ContentLength == nil:
		_ = output.Body.Close()
		return nil, 0, errors.New("the response has no Content-Length")
	case length < 0 || length > *output.ContentLength:
		length = *output.ContentLength
	}
	return output.Body, length, nil
}

func (s *s3Store) remove(ctx context.Context, key string) error {
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: new(s.prefix + key)})
	return convertS3Error(err)
}

func (s *s3Store) list(ctx context.Context, prefix string) (objects []objectInfo, err error) {
	for pages := s3.NewListObjectsV2Paginator(s.client, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: new(s.prefix + prefix)}); pages.HasMorePages(); {
		pageContext, cancel := context.WithTimeout(ctx, requestTimeout)
		page, err := pages.NextPage(pageContext)
		if cancel(); err != nil {
			return nil, convertS3Error(err)
		}
		for _, object := range page.Contents {
			objects = append(objects, objectInfo{strings.TrimPrefix(aws.ToString(object.Key), s.prefix), aws.ToInt64(object.Size), aws.ToTime(object.LastModified)})
		}
	}
	return objects, nil
}
