# `varve doctor` blamed the store for its own time limit

On a sound store that took seconds for each write, the check "small writes" failed with "182 of 300 requests failed". **Found by** a review.

- **Cause.** The 300 samples did not fit in `--timeout`, and every request that the limit ended, or kept from being sent, counted as a failure.
- **Fix.** Those requests count as neither. The check judges the rest, and says how many it had no time for. If none was answered, it advises a longer limit.
- **Test.** `tool/doctor` TestRequestsThatTheTimeLimitEndsHaveNotFailed.
- **Cost.** On such a store the prediction rests on fewer samples.
