# The test with Sequelize failed now and then

`TestApplications/sequelize` once read its two photos back in the opposite order.

The test was at fault. Sequelize inserts the children of a new model at the same time, on several connections, so either may draw the lower id, in MySQL too.
The test now sorts them by the column in which they differ, and asserts the same values as before.
