# The agent answered 200 or 204 for samples that were older than the site keeps

It was known, and the manual had it as a caveat.

**Cause.** Only the log heard of a receipt's rejections.

**Fix.** [They count as skipped](../pushed-requests.md#what-an-answer-means), in the answer to their own request.

**Test.** `PushedRequestsTest.eachRequestHearsOfJustItsOwnSamplesThatAreNotSaved`.
