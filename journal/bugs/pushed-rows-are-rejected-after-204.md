# The agent answered 204 for samples that the site had rejected

**Found by** an independent tester (a model). One of two samples lacked the label of a `NOT NULL` column, which `--columns` didn't call so.

**Cause.** Only the log heard of a receipt's rejections.

**Fix.** The agent asks for the stream's columns before it listens, and [checks each row by the site's own rules](../pushed-requests.md#what-an-answer-means). Whatever a receipt still rejects counts against its request.

**Test.** `PushedRequestsTest.eachRequestHearsOfJustItsOwnSamplesThatAreNotSaved`.

**Cost.** The agent listens only once its site has answered.
