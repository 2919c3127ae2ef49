# The text of a very long decimal literal was wider than its type said

`TestHostileArguments` met this once the table of functions had changed, and with it the arguments that it draws.

- **Cause.** A literal with more than 30 places is shown with all of them, but its width was that of a `DECIMAL(65,30)`.
- **Fix.** Its width allows for all the places that are kept.
