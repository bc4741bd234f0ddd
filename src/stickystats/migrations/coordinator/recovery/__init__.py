"""What follows a rollback of the coordinator. Other code only asks whether a dataset is open."""
