# A parameter that was sent as a date or a time became a string, and one sent as JSON became bytes

`DATE_FORMAT(at, '%Y-%m-%d') = ?` found nothing for a `Date` of Node's mysql2, and `JSON_SET` stored `base64:...` for an object.

- **Cause.** The declared type was dropped after decoding.
- **Fix.** The type goes with the value, to another node too, where an older build still reads it as text. A value that is no date stays text. JSON, `ENUM` and `SET` are text.
- **Test.** `TestParametersKeepTheirTypes`.
