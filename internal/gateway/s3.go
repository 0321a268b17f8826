package gateway

import (
	"encoding/xml"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/client"
)

// S3 returns the handler for S3's reading calls, in path style. A bucket is a published folder.
// All of it is public, so credentials are ignored.
func (g *Gateway) S3() http.Handler { return g.handler(protocol{"s3", g.serveS3, writeS3Error}) }

func (g *Gateway) serveS3(w *answer, r *http.Request, query url.Values) error {
	w.Header().Set("Cache-Control", "no-cache")
	bucket, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	switch {
	case r.URL.Path == "/" && hasOnly(query, listBucketsParameters...):
		return g.listBuckets(w, r, query)
	case key != "" && hasOnly(query, "partNumber"):
		return g.getObject(w, r, bucket, key, query)
	case bucket == "" || key != "":
		// The remaining calls are about a bucket.
	case r.Method == http.MethodHead && hasOnly(query):
		return g.requireBucket(r, bucket)
	case hasOnly(query, listObjectsParameters...):
		return g.listObjects(w, r, bucket, query)
	case hasOnly(query, "location"):
		return g.getBucketLocation(w, r, bucket)
	}
	return refuse(http.StatusNotImplemented, "NotImplemented",
		"the gateway has only ListBuckets, HeadBucket, GetBucketLocation, ListObjects, ListObjectsV2, HeadObject and GetObject, without versions")
}

// ignoredParameters begin the names of parameters that select no call, such as those of a presigned URL.
var ignoredParameters = []string{"x-", "response-", "awsaccesskeyid", "signature", "expires"}

// hasOnly reports whether a query has no parameters but some of those given. S3 selects
// calls by parameters, so an unknown one must not get the answer to another call.
func hasOnly(query url.Values, known ...string) bool {
	for name := range query {
		ignored := slices.ContainsFunc(ignoredParameters, func(prefix string) bool { return strings.HasPrefix(strings.ToLower(name), prefix) })
		if !ignored && !slices.Contains(known, name) {
			return false
		}
	}
	return true
}

func (g *Gateway) requireBucket(r *http.Request, bucket string) error {
	return g.requireFolder(r, bucket+"/", refuse(http.StatusNotFound, "NoSuchBucket", "no folder is published as %q", bucket))
}

func (g *Gateway) getObject(w *answer, r *http.Request, bucket, key string, query url.Values) error {
	file, err := g.source.Lookup(r.Context(), bucket+"/"+key)
	if err == nil {
		return g.serveObject(w, r, *file, query)
	} else if !errors.Is(err, client.ErrNotFound) {
		return err
	}
	if !errors.Is(err, client.ErrWithdrawn) {
		if err := g.requireBucket(r, bucket); err != nil {
			return err
		}
	}
	return refuse(http.StatusNotFound, "NoSuchKey", "%v", err)
}

// overridable are the headers that a request may set, each by its name after "response-".
var overridable = []string{"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"}

func (g *Gateway) serveObject(w *answer, r *http.Request, file client.Name, query url.Values) error {
	w.Header().Set("Cache-Control", fileCaching)
	for _, header := range overridable {
		if value := query.Get("response-" + header); value != "" {
			w.Header().Set(header, value)
		}
	}
	r = r.Clone(r.Context())
	for _, condition := range []string{"If-Match", "If-None-Match", "If-Range"} {
		if tag := etag(file.ID); `"`+r.Header.Get(condition)+`"` == tag { // S3 takes a tag without its quotes
			r.Header.Set(condition, tag)
		}
	}
	if query.Has("partNumber") {
		if err := selectPart(w, r, query.Get("partNumber")); err != nil {
			return err
		}
	}
	return g.serveItem(w, r, file, lastModified(file))
}

// selectPart turns a request for a part into one for its range. Each object is one part, as its ETag says.
func selectPart(w *answer, r *http.Request, text string) error {
	switch number, err := strconv.Atoi(text); {
	case err != nil || number < 1:
		return badRequest("partNumber must be a whole number of at least 1")
	case r.Header.Get("Range") != "":
		return refuse(http.StatusBadRequest, "InvalidRequest", "a request may have a Range or a partNumber, but not both")
	case number > 1:
		return refuse(http.StatusRequestedRangeNotSatisfiable, "InvalidPartNumber", "each object has one part")
	}
	r.Header.Set("Range", "bytes=0-")
	w.Header().Set("X-Amz-Mp-Parts-Count", "1")
	return nil
}

// getBucketLocation gives the empty location, which stands for us-east-1.
func (g *Gateway) getBucketLocation(w *answer, r *http.Request, bucket string) error {
	if err := g.requireBucket(r, bucket); err != nil {
		return err
	}
	return writeXML(w, struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ LocationConstraint"`
	}{})
}

func writeS3Error(w *answer, e *refusal) {
	w.WriteHeader(e.status)
	_ = writeXML(w, struct { // it fails only if the client has gone
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
	}{Code: e.code, Message: e.message})
}

func writeXML(w *answer, document any) error {
	body, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	body = append([]byte(xml.Header), body...)
	w.Header().Set("Content-Type", "application/xml")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, err = w.Write(body)
	return err
}
