# Turning round

## Cost
